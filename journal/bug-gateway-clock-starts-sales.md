# One gateway's clock started sales early

- **Found by** an independent model-run test of the cluster's recorded history.
- **Symptom.** While a node's clock was two hours ahead, its devices showed a sale that started an hour later.
- **Cause.** A device takes the time from its last sync response, and the gateway sent its own.
- **Fix.** A node compares its clock with the times in the store nodes' heartbeats of the last 8 s. If most of those clocks agree within 10 s and its own does not, it serves their time.
- **Same cause.** A model-run review of that fix found that a wrong clock also hid valid items, showed expired ones, shortened revocations, and deleted a sale's end or a large campaign. The admin API and the catalog's maintenance now run on the majority's time as a whole.
- **Limits.** With fewer than three clocks, or without the store, a node cannot tell which is wrong, and uses its own. So do the admin API and maintenance for their first seconds. [Commands and revocations](bug-wrong-clock-shortens-revocations.md) had the same cause.
- **Why fewer than three clocks have no fix.** A single node that reads 12:00 after a restart has the same disk and clock whether it is 12:00 or 10:00. A step while it runs may be a fault or its correction.
  Two clocks that disagree are symmetric, and no direction is safe: the later one starts a sale early, and the earlier one ends it late. Devices and gateway nodes cannot break the tie, because either may lie.
- **Cost.** The corrected time is up to a few seconds off. A worker whose clock agrees with no other node's last heartbeat is ready 2 s later.
- **Shown by** `test_node_uses_the_time_of_most_store_nodes` and `test_admin_api_and_syncs_of_a_node_whose_clock_is_ahead_use_the_majority_time`. The case of one or two clocks is an assumption of the guarantees.
