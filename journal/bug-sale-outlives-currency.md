# A sale of 69.00 USD became 69.00 JPY

An independent model-run test of the catalog cleared a regional price, whose sale then took the item's currency.

**Cause.** Only a new price ended a sale in another currency.

**Fix.** Any change of an offer's effective currency ends its sale. Offers that 0.3.0 stored in this state look like valid ones,
and need an import with their region's sale column.

**Test.** `tests/catalog/readers/test_file_changes.py`.
