# A fold committed a decision whose inputs had changed

- **Found by** a model-run review of the code.
- **Symptom.** In a test, a fold was published although the validation set was replaced, or training paused, while it was computed.
- **Cause.** The commit compared only the latest version and the clock.
- **Fix.** It also compares the set's head and the switches, and so does the commit of a fit.
- **Cost.** Such a fold is computed again.
- **Test.** `test_fold_is_not_committed_after_its_inputs_changed` in `tests/versions/test_decision_inputs.py`.
