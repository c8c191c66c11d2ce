# A product's null kept one variant's limit

**Found by** an independent test of the catalog.

**Symptom.** `"regions": null` or `"expiration_date": null` was answered as unchanged, and the variant that alone had the limit stayed hidden.

**Cause.** A limit reached the variants only if it differed from the derived one.

**Fix.** A stated limit applies to each variant. An item that is sent back, and a parent's row, still leave the variants' own limits if they only restate the product's.

**Cost.** None.

**Test.** `test_null_of_a_product_clears_the_limit_of_one_variant` and `test_empty_limit_in_the_row_of_a_parent_leaves_that_of_a_variant`.
