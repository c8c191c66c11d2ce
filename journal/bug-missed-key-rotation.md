# A node that missed a key rotation kept the retired key

- **Found by** independent model-run tests of operations and of the cluster's recorded history.
- **Symptom.** A gateway node with a full disk, or a store node that was down during the rotation, served tokens of the retired key and refused current ones, while it showed `ready`.
  The store node also passed its old file to a third of the gateway nodes.
- **Cause.** Nothing compared the nodes' key files. A gateway node copied the file of one store node, and only logged a failure to write it.
- **Fix.** Store nodes put digests of their keys in their heartbeats. A gateway accepts no key that most store nodes lack, and is `failing` if that is its active key. A gateway node takes
  the file that most store nodes have. If it cannot save it, its workers read it from the node's memory directory, and the node is `degraded`.
- **Gaps of the first fix**, from a model-run review. A node that had missed only `add` and `activate` stayed `ready`; it now fails if it lacks the majority's active key. The retired key
  returned while a second store node was stopped; that node's last heartbeat now counts if a live node agrees, so that lost machines cannot outvote a survivor's new keys. And without a majority a gateway node keeps a file that any store node still has.
- **Rejected.** A generation number in the file: release 0.3.0 refuses unknown fields, also in backends. A stored list of retired keys: one wrongly copied file would retire the current key for good.
- **The retired key returned 10 s after the node lost the store**, even on a node that had been `failing`, because keys may be rotated in an outage. Reading the code for the next item showed it.
  Heartbeats now name the active key's identifier, and the last ones keep counting against the keys before it.
- **Failed attempt.** At first the last heartbeats counted against every key, until the node's own file changed. An independent model-run review showed that a node which had got the new file first
  then refused every device for the whole outage: digests do not tell a newer file from an older one.
- **An assumption of the guarantees: a node that is cut off before the rotation** accepts the retired key until it gets the new file or reaches the store. No fix is possible. Take two runs that are equal until T. In one, every other node loses
  power at T, and this node must serve valid tokens without a time limit, because syncs need only one gateway. In the other, it is cut off at T, and the key is retired. It receives the same bytes in both.
  A token under an unknown key proves nothing, since anyone can make one up. Such a node accepts no upload, because it reaches no log.
- **Limits.** The comparison needs a live store node other than this one. A `failing` node's admin API still issues tokens, which every gateway refuses.
- **Cost.** A gateway node asks every store node each 5 s, instead of one.
- **Same cause.** On a full disk, `credential create` failed after its commit, and the secret was lost. A copy that cannot be saved now gives a warning, and the node saves it later.
- **Shown by** `tests/cluster/test_key_rotation.py`, and `test_credential_is_returned_although_the_copy_cannot_be_saved`.
