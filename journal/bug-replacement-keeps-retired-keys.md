# `store replace-node` handed out retired keys

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The output directory remained from before a key rotation. The new node accepted the retired key's tokens, and refused current ones.

**Cause.** To be safe to repeat, the command kept any existing directory of that node.

**Fix.** It writes the directory again if its token keys, authorities or join secret differ from the cluster's. **Cost.** The node then gets new certificates too.

**Second cause.** Seeds 209 and 404 showed a new node that never became ready. The command had read the keys before it waited for the store, and they were
rotated meanwhile. It now reads them after its commit.

**Test.** `test_repeated_change_takes_rotated_token_keys` and the test after it in `tests/cluster/etcd/test_node_changes.py`.
