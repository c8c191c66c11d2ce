# A node that missed a restore did not say why it waited

**Found by** an independent model-run test of the operator's tools.

**Cause.** The connection error of the node's own stopped member replaced the others' refusal.

**Fix.** After a timeout, the client reports a diverged or corrupt copy in preference to a silent member.

**Cost.** None.

**Test.** `test_node_that_missed_a_restore_names_the_cause` in `tests/cluster/etcd/test_forks.py`.
