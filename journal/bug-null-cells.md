# `NULL` was not empty in every column

An independent model-run test of the connectors got the badge "NULL", a refused file, and a German item in France.

**Cause.** It was replaced after the attribute and offer cells were read, and after the `region` column was judged.

**Fix.** It is replaced before both.

**Test.** `tests/catalog/readers/test_file_changes.py`.
