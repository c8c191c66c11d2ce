# An import printed the counts of its file

**Symptom.** An import printed "Imported 68569 items; left out 0" and stored 33,627. `catalog check` printed "Left out: none".

**Cause.** Both counted what the reader returned. The writer then skipped the products without a title, category or image, and kept the stock and the recalls that
the file does not state. The guard against halving the catalog used the same count, so a file with empty titles passed it.

**Fix.** `readers/import_review.py` counts from the differences that the import commits, and `catalog check` computes those of a first import.
Whether a first import requires descriptions depended on the file's first 256 products, and now depends on all.

**Cost.** A file that would halve the catalog is refused after the comparison instead of before it.

**Test.** `tests/catalog/readers/test_import_review.py` and `test_import_prints_the_counts_of_the_stored_catalog`.
