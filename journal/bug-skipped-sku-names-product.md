# The SKU of a skipped row named the whole product

**Found by** a review of the fix for [one representation of a product](catalog-one-representation.md).

**Symptom.** An update skipped a new size, because its row had no price. A later stock-out or removal of that SKU hid or removed the product.

**Cause.** The SKU entered `skus` without a variant, which is how a product's own SKU is stored.

**Fix.** A skipped row adds no SKU. An import removes a stored one, or makes it a variant.

**Cost.** Until the variant is added, its SKU names no product in orders and recalls.

**Test.** `test_sku_of_a_skipped_row_does_not_name_the_other_variants`.
