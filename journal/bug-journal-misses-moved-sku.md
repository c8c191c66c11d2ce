# An import lost the change of a SKU that a request had just moved

**Found by** the model-based test of the catalog, once it drew such changes.

**Symptom.** During an import, `skus` gives a SKU to a product that only the file has, and a change without a version then names that SKU. It was listed as pending, and never applied, or applied to the SKU's product in the file.

**Cause.** The replay of the journal resolved every SKU by the file, whatever the journal's earlier entries had stated.

**Fix.** It follows the SKUs through the journal. A product that a request adds, and the file lacks, also gets the changes that only the import directs to it.

**Test.** `test_change_reaches_a_sku_that_a_request_gave_to_a_new_product` and `test_change_reaches_a_sku_that_moves_to_a_product_which_the_file_lacks`.
