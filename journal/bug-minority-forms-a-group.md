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
