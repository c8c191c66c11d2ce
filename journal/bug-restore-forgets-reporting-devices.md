# A restore let a few devices raise the alert

- **Found by** a model-run review of the code.
- **Symptom.** In a test, 25 devices with 4 reports each counted as 100 after a restore.
- **Cause.** The lists of reporting devices expired by version number, and an epoch skips numbers.
- **Fix.** `list_expired_ranges` counts versions across epochs.
- **Cost.** Two more reads for each of an epoch's first 264 versions.
- **Test.** `test_restore_keeps_the_devices_behind_earlier_reports` in `tests/versions/test_decision_inputs.py`.
