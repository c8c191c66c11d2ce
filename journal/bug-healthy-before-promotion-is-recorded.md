# `store status` passed before a recovery could use a rebuilt disk

- **Found by** seed 597 of the simulation.
- **Symptom.** A node is rebuilt under packet loss, and `store status` succeeds. The other two machines are then cut off and lost. `store recover` times out, and the survivor decides that no member can start.
- **Cause.** The status followed etcd's role. The node's record of the members is saved after one more commit, and still listed it as a learner. A recovery trusts only that record, because etcd can forget a promotion at a restart.
- **Fix.** The node reports `learner` until its record has the promotion. So its disk counts as rebuilt only once it can be a recovery's source.
- **What remains.** If both other disks are lost before then, all three count as lost, and a restore is needed.
- **Shown by** `tests/cluster/etcd/test_promotion_record.py`. The seed passes too, but on another schedule.
