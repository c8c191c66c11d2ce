# No copy was verified while a node was absent

**Found by** an independent model-run test of the store, as a lead.

**Symptom.** While one node was down, a copy that etcd had defragmented or replaced never regained its vote in an integrity check. One copy that had
[lost a deletion](bug-snapshot-copies-corruption.md) could then outrank all the others.

**Cause.** The verification required an answer from every node, including one that the group had removed.

**Fix.** It compares the copy with the other voters'. A removed node is rebuilt when it returns, so its copy is no evidence.

**Cost.** None.

**Test.** `test_copies_are_verified_while_a_removed_node_is_absent` in `tests/cluster/etcd/test_bit_flips.py`.
