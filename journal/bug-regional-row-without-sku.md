# A regional row without a SKU was ignored

An independent model-run test of the connectors added a `sku` column to the manual's example, and Germany got the default prices.

**Cause.** The row became a second variant.

**Fix.** It applies to all variants. A default row without a SKU likewise applies to those that only regional rows name.

**Test.** `tests/catalog/readers/test_file_changes.py`.
