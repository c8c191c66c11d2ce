# A product ranked by its best variant's sales alone

A model-run reading of the connectors suspected it, and a test confirmed it.

**Cause.** The lowest rank of any variant was taken.

**Fix.** `units_sold` is summed over variants first.

**Test.** `tests/catalog/readers/test_file_changes.py`.
