# Variants' prices were compared across currencies

An independent model-run test of the connectors gave one of two variants a price of 12,000 JPY. Japan saw 99.00, or the file was
refused.

**Cause.** The cheapest amount won, whatever its currency.

**Fix.** The choice is among available variants, and prefers the region's own currency.

**Test.** `tests/catalog/readers/test_file_changes.py` and `tests/catalog/readers/test_file_rules.py`.
