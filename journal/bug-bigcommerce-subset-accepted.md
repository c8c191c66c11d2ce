# A BigCommerce export's variants and images became products

A model-run reading of the connectors suspected it, and a test confirmed it.

**Cause.** An export of some columns had none of those that mark the system.

**Fix.** The row kinds in its `Item` column mark it too.

**Test.** `tests/catalog/readers/test_file_changes.py`.
