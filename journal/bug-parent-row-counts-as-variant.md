# A parent row counted as a variant

An independent model-run test of the connectors saw a draft product with published variations, and a sold-out product without a
price.

**Cause.** Every row of a plain file was a variant.

**Fix.** A row that other rows name is the product's row. Its quantity is ignored, because shops keep stock by variant.

**Test.** `tests/catalog/readers/test_file_changes.py`.
