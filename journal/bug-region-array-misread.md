# A JSON array of regions hid an item everywhere

An independent model-run test of the clients imported `["US","CA"]` as `regions`.

**Cause.** Brackets and quotes became part of the codes.

**Fix.** They separate codes.

**Test.** `tests/catalog/readers/test_file_changes.py`.
