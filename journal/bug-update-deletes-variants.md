# An update deleted the other variants of a product from a request

**Found by** an independent test of the catalog.

**Symptom.** A request stated the sizes S, M and L, and `catalog update` had a row for L. It repriced or hid the whole product and left only L in `skus`, so a recall of S hid nothing.

**Cause.** Such a product got rows only once a request named a SKU. The update found no stored variant, and took its row for the only one.

**Fix.** Every writer expands the product first. An import restores the lost variants.

**Cost.** See [the design](catalog-one-representation.md#cost).

**Test.** `test_update_of_one_variant_keeps_the_others`.
