# An old or empty minority formed a group

An independent model-run test of the store replaced the node of a one-node cluster while it was paused, and started a grown
cluster's first node with an old or empty disk. Each time, intact copies were given up for a group without the data.

**Cause.** A bootstrap ignored one silent leaving node, assuming three voters. A supervisor trusted any group with a leader, and
started disks that recorded a single voter.

**Fix.** A leaving node is ignored only if the topology records that two others were voters at its removal. Voter marks identify
a [fork](../src/splitrank/cluster/etcd/history.py); cluster identifiers and log positions cannot.

**Cost.** A one-node etcd cluster starts 4.5 s later. Restoring with files from a replacement under 0.3.0 needs `store recover`.

**An assumption.** A node whose data and secrets both predate its growth from one node acknowledges writes until a peer reaches it.
No fix is possible: its files, and all that it receives, equal those of a one-node cluster that never grew, which must acknowledge writes. Growing by
backup and restore would leave the same image.

**Test.** `tests/cluster/etcd/test_forks.py`.

## Why the first node cannot know

Take a one-node cluster, and an image I of its machine. In history A, the machine crashes and starts from I, which is current. In history B, the cluster grows to three nodes and acknowledges a write, all three stop, and the first starts from I, alone.
In both, the node has the same files, and receives nothing but the same devices' requests. It must acknowledge writes in A after some time, so it does in B. There, two logs then continue I with different acknowledged writes, and one must go.

| Attempt | Why it fails |
|---|---|
| The growth marks the node's files | I predates the mark |
| The node waits longer for peers | In B they stay down longer. It waits 4.5 s, which covers the running ones |
| The growth moves the cluster to other ports or keys, so that devices ignore the old node | Devices that were offline during the growth know only the old ones |
| Devices send the last topology that they saw | The same devices have seen none |
| One-node clusters never grow, and move by backup and restore | I and its devices still exist |
| Merge the two logs | Both have given out the same version numbers and receipts for different contents |

Only a witness outside the machine would separate the two histories, and a one-node cluster has none. `tests/open_bugs/test_first_node_forks_after_growth.py` shows the write.
