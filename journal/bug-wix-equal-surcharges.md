# A Wix price update drops surcharges that are all equal

**Found by** an independent test of the clients.

**Symptom.** Both variants of a product at 20 have a surcharge of 5. An update with only `price` 22 was accepted, and the tile showed 22 instead of
27. The manual says that a Wix price without its surcharges is refused.

**Cause.** `_check_wix_columns` in `catalog/readers/partial_files.py` infers surcharges from differing stored prices. [An earlier
fix](bug-wix-price-drops-adjustments.md) noted this gap, but the manual does not.

**Fix.** The product [records that it has a surcharge](catalog-modifier-columns.md), so the update is refused.

**Test.** `tests/catalog/readers/test_partial_rows.py`.
