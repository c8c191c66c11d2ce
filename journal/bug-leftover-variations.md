# A simple WooCommerce product got a leftover variation's price

An independent model-run test of the connectors followed a public bug report, and got 80 instead of 120.

**Cause.** Variations were attached to a product of any type.

**Fix.** Those of a simple, external or grouped product are skipped and named.

**Test.** `tests/catalog/readers/test_file_changes.py`.
