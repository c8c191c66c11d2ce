# 12,800 JPY became 12.800 JPY

An independent model-run test of the connectors wrote each region's price in its own notation.

**Cause.** One decimal separator was inferred for all currencies.

**Fix.** It is inferred by currency, which a column or an option may give. A currency without decimals gets none.

**Test.** `tests/catalog/readers/test_file_changes.py`.
