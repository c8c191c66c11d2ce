# Correcting next week's sale price started the sale

An independent model-run test of the connectors, and one of the catalog, sent `item_id,sale_price`. The sale began at once, and
lost its end.

**Cause.** A `sale_price` column also supplied both dates.

**Fix.** It supplies only the price. A different price after `sale_end` starts a new sale, but a repeated one does not.

**Test.** `tests/catalog/readers/test_file_changes.py` and `tests/catalog/readers/test_file_rules.py`.
