# An update offered a variant in another variant's region

**Found by** the property test of repeated imports, once [stock-outs were marked](bug-added-variant-regional-offers.md).

**Symptom.** A product had one variant with a row for JP only, and then one for DE only. After an update sold out the second, DE showed the product without a price.

**Cause.** The product's regions were compared with its variants' as sequences. A different order looked like a request's new `regions`, which every variant takes.

**Fix.** They are compared as sets. The next import repairs the variants.

**Test.** `test_update_keeps_each_variant_in_its_own_regions`.
