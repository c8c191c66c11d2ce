# An update ignored an unpublished row without naming it

- **Found by** an independent model-run review of the catalog.
- **Symptom.** `catalog update` with the columns `item_id,sku,published` and a parent's SKU printed "Nothing changed", and the product stayed on sale. So did a mistyped SKU.
- **Cause.** The row becomes the removal of a variant, and a removal that matched no variant was dropped.
- **Fix.** The output names the row, and says how to unlist the whole product. The row does not remove the product, because a stored parent's SKU cannot be told from that of a variant that was removed earlier.
- **Cost.** A repeated file names the variants that its first run removed.
- **Shown by** `test_update_names_an_unpublished_row_that_matches_no_variant` and `test_partial_files_and_a_repeated_up_keep_the_other_data`.
