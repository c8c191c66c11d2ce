# The audit guessed a trial's threshold

- **Found by** a review of the fix that [raises that threshold](bug-settings-weaken-trials.md), in tests within one process.
- **Symptom.** An audit matched a trial that was accepted with the threshold of 0.5.0, and a wrong rejection once a later setting would have justified it.
  It reported "the validation differs" for a right decision after a restore had overridden the backup's `--fraction`. By reading, a change through a node of 0.5.0 did the same.
- **Cause.** No record said which limit a decision had used, so the audit tried each one that it could still find, and none.
- **Fix.** The publisher stores the limit in the version's commit, and the audit uses only that.
- **Cost.** One small record for each trial whose limit is below 1. The audit takes the limit as an input, and does not derive it from the settings.
- **Test.** `test_audit_finds_a_trial_that_was_decided_with_another_voter_share`, and `test_audit_matches_after_a_restore_has_replaced_the_settings_of_a_trial`.
