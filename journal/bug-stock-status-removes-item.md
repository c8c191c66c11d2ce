# The status "out of stock" removed an item

An independent model-run test of the connectors could not restock an item by `sku,status`.

**Cause.** `status` was always read as `published`.

**Fix.** Stock words in it state availability.

**Test.** `tests/catalog/readers/test_file_changes.py`.
