# The daily quota lasted up to two days

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** On a nearly idle cluster, a device got `rate_limited` 1.6 days after its last upload.
- **Cause.** Quotas advance only with a version, and an idle cluster published one a day after the previous one.
- **Fix.** It publishes an empty version once a version with uploads is a day old. An empty version causes no other.
- **Cost.** Up to twice as many versions on a nearly idle cluster. The day is counted from the upload's fold, and ends with a version, so it
  can last two `max_publish_interval_seconds` longer.
- **Test.** `test_idle_cluster_publishes_once_to_release_a_daily_quota` in `tests/versions/test_decision_inputs.py`.
