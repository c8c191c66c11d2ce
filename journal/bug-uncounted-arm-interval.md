# An interval with `--device-count` was too narrow

- **Found by** a model-run review of the code.
- **Symptom.** A 95% interval of an arm's rate covered the true one in far fewer reports if many devices bought.
- **Cause.** The arm's size was taken as known, although the hash makes it random.
- **Fix.** Each device of the experiment is a trial, whose success is a purchase in that arm.
- **Cost.** Wider intervals without a device file.
- **Test.** `test_rate_of_an_uncounted_arm_is_covered_by_its_interval` in `tests/feed_settings/test_experiment_report.py`.
