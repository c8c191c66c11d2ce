# A trial without a usable validation set stopped retention

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** A full store refused uploads for good after a re-encoding.
- **Cause.** The new set waited for space, the round for the set, and retention for the round.
- **Fix.** Such a trial is cancelled after two rounds.
- **Cost.** Its votes are discarded.
- **Test.** `test_trial_without_a_usable_set_is_cancelled` in `tests/versions/test_decision_inputs.py`.
