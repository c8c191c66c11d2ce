# Another experiment's arm refused the device file

- **Found by** an independent model-run test of the connectors.
- **Symptom.** A device whose token named `holdout/server-order` made the report of `checkout` fail.
- **Cause.** Every arm was looked up in the reported experiment.
- **Fix.** The hash assigns such a device, as it does in the gateway.
- **Cost.** None.
- **Test.** `test_arm_of_another_experiment_is_ignored` in `tests/tables/test_order_columns.py`.
