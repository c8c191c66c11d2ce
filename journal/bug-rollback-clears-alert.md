# A rollback to the same weights cleared the alert

- **Found by** an independent model-run review of the alert.
- **Symptom.** A rollback to a version that served the bad weights ended the alert and the comparisons. After two re-encodings, the rollback
  that the alert named was refused.
- **Cause.** Every rollback dropped the reference, and needed its target's feature space.
- **Fix.** A rollback takes its target's reference, and keeps the evidence if the weights stay. A rollback to the reference whose space is
  gone publishes the carried weights as an `override`.
- **Cost.** A rollback to weights that were still monitored is monitored again, which delays the next trial.
- **Test.** `test_alert_follows_the_served_weights` and `test_version_that_the_alert_names_is_restored_across_two_reencodings` in
  `tests/versions/test_decision_inputs.py`.
