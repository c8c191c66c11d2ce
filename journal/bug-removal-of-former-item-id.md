# A SKU that had been an `item_id` could not be removed

An independent test of the catalog grouped two items into a product by an import. The removal of one was then listed as unknown.

**Cause.** Every removed identifier counted as a repeated removal until a full compaction.

**Fix.** Only a request that removes an item whose name is a SKU at that time marks the name, and the mark lasts a day.

**Cost.** Each removal without a version searches the SKU index.

**Test.** `test_removal_of_a_sku_that_was_an_item_id` in `tests/catalog/test_import_precedence.py`.
