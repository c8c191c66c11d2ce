# A trial replaced weights that were validated during it

- **Found by** a model-run review of the code.
- **Symptom.** In a test, votes against older weights put a candidate in service that the set ranks below the served ones.
- **Cause.** A small set keeps deciding during a trial, but the trial's result ignored that.
- **Fix.** If the set has accepted weights since the trial began, the candidate must not be worse than them on the set. Otherwise a new
  trial starts. Restarting the trial at each acceptance was rejected, because attackers could save their votes for the rest of the round.
- **Cost.** While a small set keeps accepting weights, trials pass less often. `audit` accepts both rules.
- **Test.** `test_trial_does_not_replace_better_weights_that_were_validated_during_it` in `tests/versions/test_gate.py`.
