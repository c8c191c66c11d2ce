# A region with a non-ASCII name got no packs

**Found by** an independent model-run test of the catalog.

**Symptom.** Devices in `QUÉBEC` got 404 for every pack. They showed 1,026 of 5,000 items, and 2 after a large import.

**Cause.** The parser of pack names accepted only ASCII bytes in a region, although the catalog and tokens accept UTF-8.

**Fix.** It accepts any valid UTF-8. **Test.** `test_region_of_any_name_gets_its_packs` in `tests/candidates/test_compact.py`.
