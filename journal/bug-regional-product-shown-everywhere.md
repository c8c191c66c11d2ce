# A stock feed showed a regional product everywhere

An independent model-run test of the catalog sent `in stock` for a product with only a Japanese row. Other regions got a tile
without a price.

**Cause.** "Only in Japan" was stored as `available: false` with an available offer.

**Fix.** It is stored in `regions`, which follows the product's later rows and offers. The next import converts what 0.3.0 stored.

**Test.** `tests/catalog/readers/test_file_changes.py`.
