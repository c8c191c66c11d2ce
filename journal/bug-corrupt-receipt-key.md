# One node's corrupt receipt key made counted uploads read invalid

- **Found by** an independent model-run test of the operator's tools, which flipped one bit of `receipt.key` on one of three nodes.
- **Symptom.** The node was `ready`, and gave the final outcome `invalid_receipt` for 7 of 12 uploads that version 2 had counted. A node that an operator misses when copying the key does the same.
- **Cause.** The key has no checksum, and nothing compared it between the nodes. Gateway nodes copied it from the first store node that answered.
- **Fix.** A store node's heartbeat has the key's digest. A worker whose key most store nodes contradict is `failing`, and refuses devices. A gateway node takes the files that most store nodes share.
- **Rejected.** Resolving every receipt without its MAC: another device's receipt must stay invalid. A checksum in the file would not detect another cluster's key.
- **Cost.** A digest in each heartbeat. The operator must copy the key and restart the node.
- **Without other nodes.** A single node, or one that starts while the store is down, compares its key with digests of the last key's two halves, in its data directory. If one half matches,
  or the key is blank, the key is corrupt, unless most store nodes have it. A key that differs wholly is a replacement, as before a restore, but only until the node has seen a version.
  From then on, every difference counts. Without saved digests, as at the upgrade from 0.4.0, a node on SQLite compares the key with its own last heartbeat.
- **Limits.** Nothing shows damage that a release without digests has already started with. A single node on etcd also misses damage between its last start on 0.4.0 and its first on this release, because its workers start before its store.
- **Test.** `tests/cluster/test_receipt_key.py` and `test_single_node_receipt_key.py`.

## A tie at a join

With one store node stopped and one corrupt, two answers tied, and the joining node took the first. Its workers found the key contradicted and refused devices,
so no outcome was wrong. But they stayed `failing` until a restart by hand, and a refresh could also replace a running node's good file.

An answer now carries the number of store nodes whose last heartbeat names its key, which includes stopped nodes. Only a majority replaces a key, and a join waits while the
answers differ without one. A lone answer is still accepted, because the workers compare it before they serve. When a refresh corrects the key, the supervisor restarts its children.
Waiting for a majority of answers was rejected: no gateway could have joined until the stopped node returned.
