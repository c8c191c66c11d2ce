# An order file's line number was read as the item

**Found by** an independent test, as a lead.

**Symptom.** `Item No` was preferred to `SKU`.

**Cause.** Only the order of the synonyms decided.

**Fix.** The SKU wins if the numbers include 1, or one SKU has several. Always preferring it would break shops whose catalog has only article numbers.

**Test.** `test_sku_outranks_an_item_number_that_counts_lines`.
