# The report took types of device for identifiers

- **Found by** a model-run review of the code.
- **Symptom.** A `device` column with `mobile` was preferred to `customer_id`, so all buyers were two or three devices.
- **Cause.** The name alone decided.
- **Fix.** Such a column is refused, as is one that differs from an `experiment_unit` column.
- **Cost.** None.
- **Test.** `test_column_that_bears_on_the_result_is_refused` in `tests/tables/test_order_columns.py`.
