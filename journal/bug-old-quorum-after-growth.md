# Two old disks of five restarted the group of three

**Found by** a model-run test of the [unconfirmed leads](leads-store.md).

**Symptom.** A cluster grew from three nodes to five while the third was down. After a power loss, the first two returned with disks from before the growth.
With the third, they elected a leader before the new nodes had started, and an acknowledged write was gone.

**Cause.** A restart waited only for the recorded members, if those were a majority of the nodes. But only a quorum of them has to record a growth, and two of three
are a minority of five. A recorded learner counted toward that majority too. A node could also decide before it had received a peer's later topology.

**Fix.** A restart waits for every node if a quorum of the recorded voters is a minority of the nodes, and for any later topology that a peer reports.

**Cost.** Three nodes that restart after two `add-node` commands wait until the added nodes run, or for `store recover`.

**Remaining.** If the secrets of all three predate the `add-node` commands, [nothing on them shows the growth](bug-minority-forms-a-group.md).

**Three survivors of five.** After a recovery, A, B and C are the voters, while D and E are still store nodes. If the three restart, they wait. Two histories
give them the same disks: nothing happened; or D and E rejoined while C was down, a write reached A, B and D, and A and B were then rolled back. The second is within the assumed
faults, and a restart would lose its write. `store remove-node` of a lost node ends the wait. Two ways to avoid it were rejected:

- `store recover` could remove the absent nodes. They could then no longer return with empty disks.
- A promotion could wait until all three have recorded the learner. With C down, the group would then keep two copies, although two more nodes are ready.

**Test.** `test_new_nodes_are_awaited_if_a_quorum_of_the_recorded_voters_may_be_old` and the next one in `tests/cluster/etcd/test_decision_table.py`.
