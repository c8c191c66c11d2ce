# An old disk that recorded one voter and a learner led its own group

**Found by** an independent model-run test of the store, after forks had been guarded.

**Symptom.** With one such disk and one stopped node, 20 of 20 acknowledged uploads were lost, and two versions got a second content.

**Cause.** The disk counted as old only if it did not know a later voter's identifier. A learner keeps its identifier when it is promoted.

**Fix.** It also counts as old if that member has recorded itself as a voter. The other voter then reseeds the group.

**Cost.** A power loss within a second of the first promotion causes a rebuild.

**Test.** `test_disk_from_before_the_promotion_of_its_learner_does_not_start` in `tests/cluster/etcd/test_decision_table.py`.
