# `store replace-node` at the old address ignored a new public host

**Found by** an independent model-run test of the store.

**Cause.** The command took any node with the same host and port for a repetition, and changed nothing. So did `add-node`.

**Fix.** Both commit the new public host, and write the node's files and certificates again.

**Cost.** None.

**Test.** `test_repeated_change_takes_a_new_public_host` in `tests/cluster/etcd/test_node_changes.py`.
