# Five nodes never elected a leader after a growth

**Found by** a model-run test of [another fix](bug-old-quorum-after-growth.md), in one of two runs.

**Symptom.** C was down during a growth from three to five, and was removed just before a power loss. A and B returned with disks from before the growth. The store then
waited forever, without asking for `store recover`.

**Cause.** No node had recorded the removal, so C was started to complete the quorum of D and E. Their logs no longer listed C, and C's did not list them. No message told
C of its removal.

**Fix.** If the quorum needs a stopped disk that predates both the growth and the member with the most recent log, that member reseeds the group.

**Rejected.** Starting a further member after a timeout: A and C are a quorum of the old group.

**Cost.** The other four are rebuilt.

**Test.** `test_group_restarts_although_no_disk_records_a_removal_and_two_predate_a_growth` in `tests/cluster/etcd/test_forks.py`.
