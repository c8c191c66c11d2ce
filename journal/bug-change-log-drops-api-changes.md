# The change log keeps 2,000 of the API's changes instead of 10,000

- **Found by** an independent test of the operator's tools.
- **Symptom.** After 2,100 requests to `/v1/devices/revoke` on a new cluster, `splitrank changes --limit 10000` lacked the first 100. The manual promises the last 10,000 changes.
  With a quota of 1 GiB, 300 switches displaced the entry of a rollback.
- **Cause.** `_RING_BY_SCOPE` in `access/change_log.py` gives each of the scopes `tokens`, `catalog` and `operation` a fifth of the capacity. `_Ring.get_capacity` also lowers every ring
  for a quota below 8.2 GB. The manual states neither.
- **Fix.** Every ring keeps 10,000 entries if the quota is at least 1 GiB. Below 8.2 GB, the older ones keep only the first 200 bytes of their detail.
- **Rejected.** Counting each ring's bytes: nodes of 0.5.0 append without updating such a count.
- **Cost.** With the longest details, all rings together can take 5.2% of the default quota instead of 2.8%, and by a generous estimate 10% of 1 GiB. Until the last node is upgraded, one of 0.5.0 still trims to its own limit.
- **Shown by** `test_log_keeps_the_last_10000_changes_of_a_scope_in_a_store_of_1_gib`.
