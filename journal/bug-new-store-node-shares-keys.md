# A new store node gave a revoked gateway node the current keys

- **Found by** an independent model-run test of operations, as a lead from reading. A test of the route confirmed it.
- **Symptom.** A store node without `secrets/access` accepted a revoked node's credential until it reached the store, and sent it the token keys.
- **Cause.** An absent list of revocations counted as an empty one.
- **Fix.** A store node refreshes no gateway node's files until it has read the list since its start. The node's other requests need the store anyway.
- **Cost.** If every store node restarts during an outage, gateway nodes get new keys and certificates only after it.
- **Regression.** An independent model-run test of the cluster's recorded history rotated the keys during such an outage. A gateway node stayed ready, accepted the retired key and refused the new one.
  The refusal now has digests of the store node's keys. A gateway node that they show to have missed a rotation is unready, and refuses devices.
- **Rejected.** Trusting a saved list of revocations: a node that was down during the revocation would send the new keys right after its start.
- **Shown by** `test_store_node_that_has_not_read_the_revocations_sends_no_keys` and `tests/cluster/test_key_summaries.py`.
