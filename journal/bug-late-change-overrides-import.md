# A late change overrode an import that had changed no field

An independent test of the catalog sent version 10, an import, and then a price with version 9, which applied.

**Cause.** An import entered only the histories of the items that it changed.

**Fix.** It enters the history of every item that has one, unless that ends with the same import.

**Cost.** An import without a version rewrites the history of each item that has had a change since the last one.

**Test.** `test_import_that_changes_no_field_is_newer_than_the_versions_so_far` in `tests/catalog/test_import_precedence.py`.
