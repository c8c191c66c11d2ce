# One flipped bit in `members.json` stopped the whole store

**Found by** an independent model-run test of the store.

**Symptom.** After a power loss, every node waited for a node that had never existed.

**Cause.** The file had no checksum, and the decision table requires an answer from every recorded name. `topology.json`, which the nodes
exchange, had none either.

**Fix.** Both files have a checksum, and count as absent if it fails. A file of an earlier release gets its checksum at its next change.

**Cost.** None. Earlier releases ignore the new member.

**Test.** `tests/cluster/etcd/test_corrupt_files.py` flips every bit of both files.
