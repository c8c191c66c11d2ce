# A restore cleared the quality alert and hid earlier versions

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** `status` had no reports, and `versions` listed only the new epoch.
- **Cause.** The window was a range of numbers, which an epoch skips.
- **Fix.** `read_last_manifests` follows `parent_version` across the gap.
- **Cost.** One more read for each epoch in the window.
- **Test.** `test_alert_follows_the_served_weights` in `tests/versions/test_decision_inputs.py`.
