# Twenty devices raised the alert in a large fold

- **Found by** a model-run review of the code.
- **Symptom.** In a test, 80 losses of 20 devices on the newest version raised it, beside 600 even reports.
- **Cause.** A fold with over 512 reports listed no devices, so repetitions counted.
- **Fix.** Such a fold lists the devices that sent several. One with over 50,000 deltas is still not read, and its reports are pooled, so
  that a few devices cannot have a version to themselves.
- **Cost.** While weights are monitored, folds of up to 50,000 deltas read their log range. A device that reports once in each of several
  large folds still counts each time.
- **Test.** `test_few_devices_raise_no_alert_in_a_large_fold` in `tests/versions/test_decision_inputs.py`.
