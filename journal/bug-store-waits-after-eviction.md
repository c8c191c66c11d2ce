# Five nodes waited for the operator after an eviction and two lost disks

**Symptom.** After `overlapping faults with empty disks` (`python -m benchmarks.independent_check --nodes 5 --seed 904`), the control group did not start again. Every node reported
`node-4 cannot start`, and named `store recover --accept-data-loss`. Only two disks of five were lost, and the two most recent logs were intact.

**Cause**, from the logs and from `decide_without_quorum` on the nodes' disks:

1. The leader evicted node 4, which had been absent. Node 5 recorded the four voters. Node 1 was restarting, so its log got the eviction, but its record kept five.
2. Within 15 s, nodes 2 and 3 lost their disks, and the others crashed.
3. The logs of nodes 1 and 5 are equal, and the tie goes to node 1. By its record, nodes 1, 4 and 5 are a quorum, so nothing reseeds.
4. Node 4's etcd exits at each start, because it was removed. That counts as a third damaged disk of five, which makes a reseed unsafe.

A restart of all nodes does not help. `store recover --accept-data-loss` did, in 11 s, at the cost of an epoch.
With node 5's record in place of node 1's, the table reseeds: two disks of four are lost, and a quorum is three.

| Option | State |
|---|---|
| Among equal logs, use the shorter record | Not tried. A shorter record may instead predate an addition, and the table would then overlook a voter |
| Read the members from the log, or store the record's Raft index | Chosen: the index |
| Report that etcd exited as a removed member, and drop that member from the record | Not tried |

**Fix.** Once the group has settled, a node adds to its record a committed term and index at which the group had those members: it lists them, commits through its own member, reads the index, and lists them again.
The table takes the record of the most recent log, or a later record of the same generation whose position that log has reached. That log's node could have saved the same record, so the table sees no new kind of state.
While a node of 0.5.0 answers, or the first record has no position, the choice stays as it was, because every node must make the same one.

**Cost.** One more write of the record after each change of the members.

**Test.** `tests/cluster/etcd/test_decision_table.py`, and `tests/simulation/test_member_records.py` on whole nodes.
