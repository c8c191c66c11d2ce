# A small fleet raised no quality alert

- **Found by** a model-run review of the alert. An independent model-run review of that fix found the second cause.
- **Symptom.** Weights that lost every comparison had no alert if fewer than 76 devices reported within 256 versions.
- **Cause.** Evidence below the threshold left the window with its reports. The cohort also stayed the same while weights were monitored, so a fleet
  of under 760 devices never had 76 that could report.
- **Fix.** The stored evidence also grows below the threshold. A bitmap of 1,024 buckets lets each device add one report, so
  [a few devices](bug-alert-expires.md) still cannot raise the alert. The cohort changes after each `comparison_round_seconds`. Monitoring does not end on
  a few reports while that evidence is over a quarter of the threshold, and new devices still add to it.
- **Failed attempt.** Without that last condition, an independent model-run test kept 40 devices monitored for good, because only their first reports count.
  For the same reason, an alert that four wins had ended never returned, so an alert now empties the bitmap.
- **Rejected.** Keeping the listed reports for longer, because they tie each answer to a device and are promised to expire after 264 versions.
- **Cost.** The store keeps 10 bits of each reporting device's identifier, which an erasure does not remove. About 4% of the first 76 devices share a bucket.
  Over many days, any 76 colluding devices of an otherwise idle cluster can raise the alert; before, they had to be in one cohort.
- **No fix is possible below 76 devices,** because their reports are exactly those of the few colluding devices that must not raise it.
- **Test.** `test_small_fleet_judges_weights_over_several_windows` in `tests/versions/test_quality.py`, and
  `test_sparse_reports_of_enough_devices_raise_an_alert` in `tests/model/test_quality_signal.py`.
