# A fallback overwrote a field whose column was absent

An independent model-run test of the connectors replaced real URLs with `--url-template`, a category with Google's number, and an
image with an empty `Variant Image`.

**Cause.** A fallback counted as the field's own column.

**Fix.** In an update it fills only an empty field, or one that `implied_fields` marks as an earlier fallback.

**Test.** `tests/catalog/readers/test_file_changes.py`.
