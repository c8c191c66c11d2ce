# Devices without an experiment unit vanished from a report

- **Found by** an independent model-run test of clients and connectors.
- **Symptom.** With the columns `device_id` and `experiment_unit`, the rows without a unit were left out of both files, as guests.
- **Cause.** Only the preferred column was read.
- **Fix.** A row without a unit uses its device, as its token does. An independent model-run review showed that this split an order with the unit in one row only,
  so the order's unit comes first.
- **Cost.** None.
- **Test.** `test_device_without_an_experiment_unit_is_its_own` in `tests/tables/test_order_columns.py`.
