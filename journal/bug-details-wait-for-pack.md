# Details waited for a pack that could not come

**Found by** an independent model-run test of the catalog.

**Symptom.** With `metered_daily_pack_bytes=0`, an import that replaced 1,500 items left about 50 tiles for good.

**Cause.** A response had no rows while the device's backlog was large enough for a pack, whether or not it could get one. Offers still emptied the reassigned slots.

**Fix.** Rows are withheld only while a pack is awaited: it fits the budget, the worker lists packs, and the device has not missed the previous listing. The last condition also
covers a link that is too slow to finish a pack between two syncs.

**Cost.** Such a device gets its backlog in syncs, which cost a gateway more than a pack. **Test.** `test_details_arrive_as_rows_if_no_pack_does` in `tests/candidates/test_compact.py`.
