# An import left vectors of two embedding models

An independent test of the catalog added an old vector while an import switched the model. Both stayed, and further old ones were accepted.

**Cause.** Imports and large requests were not checked at their commit, nor the parts of an import against each other. The check's sample could also consist of items without a vector.

**Fix.** Every prepared delta is checked against the head that it is appended to, so that import fails. The sample has only stored vectors.

**Cost.** The commit of an import reads the version of each changed vector.

**Test.** `test_import_leaves_one_embedding_version` in `tests/catalog/test_import_precedence.py`, and a refusal in `test_split_imports.py`.
