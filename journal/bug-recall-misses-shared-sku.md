# A recall of a shared SKU could miss a product

A review of the [fix for concurrent recalls](bug-concurrent-recalls-block-catalog.md) showed this regression on a node: of `product-N` names with one SKU, a device still showed one after the recall. It was in no release.

**Cause.** Recalls read the SKU index, whose key has only 16 bits of the product. Two products with equal bits share a row. If one of them drops the SKU, the recall even finds neither.

**Fix.** Each batch of recalls scans the source once, as each request did in 0.5.0. The scan decodes only `skus`. A wider key was rejected on paper: nodes of 0.5.0 write the same table.

**Cost.** With 300,000 items on a busy machine, one recall took 0.6 s, and 100 concurrent ones 3.9 to 8.5 s, against 1.1 s with the index and 61 to 76 s in 0.5.0. The slowest removal beside them took 0.3 s.

**Test.** `test_recall_finds_products_that_share_a_row_of_the_sku_index` in `tests/catalog/test_change_limits.py`. The test that forbade any scan now requires one scan of each blob for five requests.
