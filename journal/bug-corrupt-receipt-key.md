# One node's corrupt receipt key made counted uploads read invalid

- **Found by** an independent model-run test of the operator's tools, which flipped one bit of `receipt.key` on one of three nodes.
- **Symptom.** The node was `ready`, and gave the final outcome `invalid_receipt` for 7 of 12 uploads that version 2 had counted. A node that an operator misses when copying the key does the same.
- **Cause.** The key has no checksum, and nothing compared it between the nodes. Gateway nodes copied it from the first store node that answered.
- **Fix.** A store node's heartbeat has the key's digest. A worker whose key most store nodes contradict is `failing`, and refuses devices. A gateway node takes the files that most store nodes share.
- **Rejected.** Resolving every receipt without its MAC: another device's receipt must stay invalid. A checksum in the file would not detect another cluster's key.
- **Cost.** A digest in each heartbeat. The operator must copy the key and restart the node.
- **Limits.** A single node has nothing to compare with, and neither has a node that starts while the store is down.
- **Test.** `tests/cluster/test_receipt_key.py`.
