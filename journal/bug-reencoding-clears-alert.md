# A re-encoding cleared the quality alert

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** The bad weights stayed in service without comparisons.
- **Cause.** `carry_over_training` dropped the reference.
- **Fix.** It carries the reference into the new feature space.
- **Cost.** `audit` accepts both forms.
- **Test.** `test_alert_follows_the_served_weights` in `tests/versions/test_decision_inputs.py`.
