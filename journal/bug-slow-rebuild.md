# A rebuild of over 300 s never finished

**Found by** an independent model-run test of the store, on a slow link.

**Cause.** etcd answers no request while it receives a snapshot or defragments, so the supervisor killed it as hung, and the transfer began again.

**Fix.** A change in the size of the files in `member/snap` counts as progress.

**Cost.** One directory listing a second for each member.

**Test.** `test_silent_etcd_is_killed_only_once_its_database_stops_growing` in `tests/cluster/etcd/test_availability.py`.
