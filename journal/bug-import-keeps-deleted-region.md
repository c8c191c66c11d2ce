# An import kept the offers of a deleted region

An independent model-run test of the connectors, and one of the catalog, deleted a file's last German row. Germany kept its old
prices and stock.

**Cause.** Only regions that had a row were written.

**Fix.** An import with a `region` column clears that file's fields in every stored offer that has no row.

**Test.** `tests/catalog/readers/test_file_changes.py` and `tests/catalog/readers/test_file_rules.py`.
