# A file without a stock column restocked items

An independent model-run test of the connectors, and one of the catalog, made sold-out items available with `status=active` or an
`expiration_date` in a regional row, and with another product that had regional rows only.

**Cause.** Each of these added `available` to the fields of all items.

**Fix.** A status can withdraw an offer, but in an update only an availability restocks it. [One
rule](bug-import-keeps-ended-sale.md) decides each product's fields.

**Test.** `tests/catalog/readers/test_file_changes.py` and `tests/catalog/readers/test_file_rules.py`.
