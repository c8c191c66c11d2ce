# A change by SKU was lost if the SKU moved between products

An independent test of the catalog found this by reading. Shuffled streams in which SKUs move confirmed it.

**Cause.** A change went to the product that had the SKU on its arrival. Another product adopted only changes that had found none.

**Fix.** A product that gets a SKU adopts the changes that overtook it. A SKU's history also has its last four former products, which get the late changes.

**Cost.** A versioned change that drops a SKU, or removes its product, writes a small history for that SKU.

**Test.** `test_skus_that_move_between_products_have_the_result_of_their_versions` in `tests/catalog/test_change_paths.py`.
