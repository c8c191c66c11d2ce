# A new SKU became an alias of the only variant

**Found by** an independent test of the catalog.

**Symptom.** After `skus` added L beside S, the price, stock-out or removal of L hit S.

**Cause.** New SKUs beside one stored variant were taken for its further names.

**Fix.** Each SKU is a variant. Only a variant that no SKU names yet takes one of the new SKUs. An import separates the merged ones.

**Cost.** See [the design](catalog-one-representation.md#cost).

**Test.** `test_sku_beside_the_only_variant_is_another_variant` and `test_import_separates_the_variants_that_release_0_5_0_has_merged`.
