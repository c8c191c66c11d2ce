# A tile had the price of a sold-out or dearer variant

An independent model-run test of the connectors updated only the stock of a sofa's variants, and the tile kept the sold-out
cover's price. A review also found that the variant chosen at import stayed after its sale ended, and that a variant of one region
set the price in all.

**Cause.** Variants were folded when the file was read, and not stored.

**Fix.** Items store their variants' offers. An update changes the variants that it names, and maintenance chooses again whenever
a variant's sale or expiration date passes. Products stored by 0.3.0 get variants at their next import.

**Cost.** The stored catalog grows with the number of variants. An update of a plain file no longer removes the variants that it
omits. An offline device keeps its variant's regular price until it syncs.

**Test.** `tests/catalog/readers/test_file_changes.py` and `tests/catalog/readers/test_file_rules.py`, and
`test_device_gets_the_cheapest_variant_after_a_sale_ends`.
