# A compact response could exceed 4 MiB

**Found by** reading, in an independent model-run test of the catalog.

**Symptom.** After a change that made all items very large and the first 2,200 unavailable, a new device's response exceeded the limit that every client enforces, until the library was planned again.

**Cause.** Only plain responses fell back to two blocks.

**Fix.** Compact responses do so too.

**Test.** `test_first_response_fits_although_its_slate_lies_behind_many_large_items` in `tests/candidates/test_compact.py`.
