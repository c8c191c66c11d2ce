# The date 0001-01-01 expired a product

A model-run reading of the connectors suspected it, and a test confirmed it.

**Cause.** Exports write their smallest date for none, and the reader took it as a past one.

**Fix.** A date up to 1970-01-01 is blank.

**Test.** `tests/catalog/readers/test_file_changes.py`.
