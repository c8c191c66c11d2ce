# Monitoring ended without reports

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** After a pause, 270 losses in 300 comparisons raised no alert.
- **Cause.** The fold that ended the round ignored its own tallies, and required no report.
- **Fix.** It includes them, and requires 100 reports, or one after 255 monitored versions.
- **Cost.** In a small fleet, the first trial after an override starts later.
- **Test.** `test_monitoring_outlasts_a_round_without_reports` in `tests/versions/test_decision_inputs.py`.
