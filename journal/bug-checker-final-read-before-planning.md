# The independent check read the final libraries before they were planned

**Found by** `tests/test_independent_check.py`, once, on an overloaded machine.

**Symptom.** Every library client finally lacked two items that the last write had added 15 s earlier.

**Cause.** A new item gets its slot in a later revision. Maintenance polls every 5 s and plans for at most 5% of the time, and gateways adopt
such a revision within 6 s. The check waited only for the write's revision. After a restart on that run's data, the next revision had both items.

**Fix.** A client that lacks an item syncs again until 45 s after the last write. An item that is missing then is still a violation.

**Review.** Another model found that the wait also covered restocked items, for which the manual allows no delay. `check_libraries` now reports
an item that a client holds as unavailable at a revision at which it is available, after every sync. An item that returns from a removal is exempt, because it is new.

**Cost.** That deadline replaces the duration of the drain, which was shorter in this run.
**Test.** `test_new_item_must_get_its_slot_before_the_deadline` in `tests/test_library_client.py`.
