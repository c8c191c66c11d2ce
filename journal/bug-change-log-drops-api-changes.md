# The change log keeps 2,000 of the API's changes instead of 10,000

- **Found by** an independent test of the operator's tools.
- **Symptom.** After 2,100 requests to `/v1/devices/revoke` on a new cluster, `splitrank changes --limit 10000` lacked the first 100. The manual promises the last 10,000 changes.
  With a quota of 1 GiB, 300 switches displaced the entry of a rollback.
- **Cause.** `_RING_BY_SCOPE` in `access/change_log.py` gives each of the scopes `tokens`, `catalog` and `operation` a fifth of the capacity. `_Ring.get_capacity` also lowers every ring
  for a quota below 8.2 GB. The manual states neither.
- **Open.**
- **Shown by** `tests/open_bugs/test_change_log_drops_api_changes.py`.
