# Twelve hostile devices decided a trial among apps of 0.2.0

- **Found by** an independent model-run test of the gate.
- **Symptom.** On a running node, 950 scripted devices uploaded as apps of 0.2.0 do, and 50 were hostile. The 12 hostile ones in the cohort got a
  candidate of pure noise served. With the 950 voting evenly, it is refused.
- **Cause.** The gate took attackers to be 6% of the reports. Apps of 0.2.0 send none, so 5% of the devices could be all of them.
- **Fix.** The reserve is 6% of the whole cohort. `read_voter_share` estimates its silent part from the trial's uploads of the kind `DELTA` on versions
  with training weights, which only those apps send. The manifests already tally them, so `audit` repeats the decision.
- **Failed attempt.** With the last round's uploads alone, an independent model-run test got 16 hostile votes accepted after a round without uploads.
- **Rejected.** Estimating the cohort from all uploads. A device sends one or two a day, which would double the reserve in a fleet without old apps.
- **Cost.** Trials pass less often in a mixed fleet: with half of the apps old, the threshold is 0.12 to 0.18 instead of 0.06. Attackers who spend their
  quota on that kind can raise it to about 0.072. The fold that ends a round reads the trial's manifests. A node of 0.3.0 still applies the old rule.
- **Test.** `test_attackers_are_a_share_of_all_devices_and_not_of_the_voters` in `tests/versions/test_gate.py`.
