# A trial without a usable validation set stopped retention

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** A full store refused uploads for good after a re-encoding.
- **Cause.** The new set waited for space, the round for the set, and retention for the round.
- **Fix.** Such a trial is cancelled after two rounds.
- **Cost.** Its votes are discarded.
- **Test.** `test_trial_without_a_usable_set_is_cancelled` in `tests/versions/test_decision_inputs.py`.
- **The finder's script,** `full_store_never_recovers.py`, often stops before its trigger, on 0.3.0 as on later code. It has 70 s to fill 70% of the store,
  and sends only 19 uploads a second from 62% on. Run side by side, both releases took 51 s to 62%, and ended at 66% (0.3.0) and 67%. With 140 s and
  no other change, 0.3.0 stays `overloaded` at 71%, and the fixed code gives a receipt at 25%.
