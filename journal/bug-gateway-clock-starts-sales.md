# One gateway's clock started sales early

- **Found by** an independent model-run test of the cluster's recorded history.
- **Symptom.** While a node's clock was two hours ahead, its devices showed a sale that started an hour later.
- **Cause.** A device takes the time from its last sync response, and the gateway sent its own.
- **Fix.** A node compares its clock with the times in the store nodes' heartbeats of the last 8 s. If most of those clocks agree within 10 s and its own does not, it serves their time.
- **Limits.** With fewer than three clocks, or without the store, a node cannot tell which is wrong, and uses its own. So does a worker before its second poll.
- **Cost.** The corrected time is up to a few seconds off.
- **Shown by** `test_node_uses_the_time_of_most_store_nodes`.
