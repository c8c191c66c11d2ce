# The alert ended while its weights stayed in service

- **Found by** an independent model-run test of the alert, on a running node.
- **Symptom.** A second `publish_weights` with the same weights cleared the alert. So did a rollback of `catalog reencode` to the very version that had it.
- **Cause.** Every override counted as new weights. A rollback compared bytes, and a re-encoding resets six weights.
- **Fix.** `replaces_weights` compares the weights of both kinds, and across feature spaces only those that a re-encoding keeps.
- **Cost.** None. A return to bad weights after other ones were served is monitored anew, and needs new reports.
- **Test.** `test_alert_follows_the_served_weights` and `test_alert_outlasts_the_rollback_of_a_reencoding` in `tests/versions/test_decision_inputs.py`.
  The former had published the same weights as its "other" ones.
