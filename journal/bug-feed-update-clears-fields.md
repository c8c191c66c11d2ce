# An XML update cleared the fields that an item omitted

An independent model-run test of the connectors sent one item with only a price and one with only an availability. One lost its
price, and the other was restocked.

**Cause.** An element of any item counted as a column of all.

**Fix.** The reader records each item's elements. [One rule](bug-import-keeps-ended-sale.md) decides each product's fields.

**Test.** `tests/catalog/readers/test_file_changes.py` and `tests/catalog/readers/test_file_rules.py`.
