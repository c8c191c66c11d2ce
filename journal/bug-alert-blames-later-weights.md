# The alert blamed corrected weights

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** Weights that won 280 of 400 comparisons had an alert.
- **Cause.** The evidence was pooled over all versions with one reference.
- **Fix.** It starts at the latest override.
- **Cost.** New weights need their own 76 reports for an alert.
- **Test.** `test_alert_follows_the_served_weights` in `tests/versions/test_decision_inputs.py`.
