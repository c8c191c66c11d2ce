# Late reports on replaced weights raised an alert against the new ones

- **Found by** an independent model-run test of clients' histories.
- **Symptom.** Comparisons that arrived over 256 versions after their weights had been replaced raised an alert with a report count of 0.
- **Cause.** The stored evidence looked for the latest replacement only in the window of 256 manifests.
- **Fix.** A report on a version before the window counts only if that version is not older than the round, which the replacement started.
- **Cost.** After the same weights are published again, reports on versions before both that one and the window add no evidence.
- **Test.** `test_late_reports_on_replaced_weights_raise_no_alert` in `tests/versions/test_decision_inputs.py`.
