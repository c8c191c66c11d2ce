# Two old disks of five restarted the group of three

**Found by** a model-run test of the [unconfirmed leads](leads-store.md).

**Symptom.** A cluster grew from three nodes to five while the third was down. After a power loss, the first two returned with disks from before the growth.
With the third, they elected a leader before the new nodes had started, and an acknowledged write was gone.

**Cause.** A restart waited only for the recorded members, if those were a majority of the nodes. But only a quorum of them has to record a growth, and two of three
are a minority of five. A recorded learner counted toward that majority too. A node could also decide before it had received a peer's later topology.

**Fix.** A restart waits for every node if a quorum of the recorded voters is a minority of the nodes, and for any later topology that a peer reports.

**Cost.** Three nodes that restart after two `add-node` commands wait until the added nodes run, or for `store recover`. So do the three survivors of a recovery of five
nodes, until the other two are replaced: their disks are the same if those two have rejoined, and two survivors were rolled back.

**Remaining.** If the secrets of all three predate the `add-node` commands, [nothing on them shows the growth](bug-minority-forms-a-group.md).
In one of two runs with the fix, the five nodes had no leader after 30 s. The third had been removed just before the power loss, apparently before any node
recorded that, and was started to complete the quorum. That was not investigated further.

**Test.** `test_new_nodes_are_awaited_if_a_quorum_of_the_recorded_voters_may_be_old` and the next one in `tests/cluster/etcd/test_decision_table.py`.
