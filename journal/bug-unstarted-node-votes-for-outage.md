# A store node that had not started voted for an outage

- **Found by** an independent test of the core.
- **Symptom.** After `store replace-node node-2`, and before the new machine's service was started, node-3 was cut off from node-1 and node-2. These two confirmed a recall.
  node-3 then answered first attempts from its old catalog. Without the replacement, it redirected them.
- **Cause.** `WitnessSurvey` in `src/splitrank/gateway/witnesses.py` counts the topology's active nodes. They include the new node, whose refused connections are a vote, and omit
  the replaced one, which still votes in the store. So two of three declare an outage while the store commits.
- **Fix.** [Only etcd's own voters count](outage-evidence.md), and no refused connection.
- **Shown by** `tests/gateway/test_unstarted_witness.py`.
