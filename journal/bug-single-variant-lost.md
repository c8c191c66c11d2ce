# An update lost a product's only listed variant

A model-run review of [stored variants](bug-variants-not-stored.md), before their release, repeated a draft variant's row. The
whole product was removed. A parent's row alone cleared the price.

**Cause.** A single variant was not stored, so any row seemed to be about it.

**Fix.** It is stored if the product has other rows. An empty cell of some variants no longer clears the product's field.

**Test.** `test_update_keeps_the_variant_that_it_does_not_name`.
