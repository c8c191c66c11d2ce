# A flipped revision stopped the store while a third node was away

**Found by** an independent model-run test of the store, after the rebuild had been guarded.

**Symptom.** One node was down for over 20 s, and one bit of a `mod_revision` flipped on another. The first then waited for good, and uploads failed.
The same test saw a flipped record type in the write-ahead log make that disk the most recent, so that two intact nodes asked for an override.

**Cause.** No checksum covers either field, and two voters cannot outvote each other.

**Fix.** etcd files each record under its revision, so a member that cannot decide otherwise compares the two in its own database.
Copies that differ only in fields that nothing reads do not delay a rebuild. A log that ends in an impossible term counts as lost.

**Failed attempt.** Of two such copies, the one with the higher address was rebuilt. In a young cluster it replayed the intact log, differed again, and was rebuilt without end.

**Cost.** One scan of the database for each undecided check.

**Test.** `test_rebuild_does_not_copy_a_corrupt_leader` in `tests/cluster/etcd/test_bit_flips.py`, and the last test of `test_raft_log.py`.
