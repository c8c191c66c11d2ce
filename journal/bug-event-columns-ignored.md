# Reports ignored columns that say what a row is

- **Found by** an independent model-run test of the readers of orders, logs and devices.
- **Symptom.** In a log with `interaction` or `is_click`, every impression was a tap. `dwell_seconds` and `session_key` were dropped. In an order file,
  rows with `action` = `add_to_cart`, `is_fraud`, `payment_failed` or `success` = false were sales. In a device file with an `experiment` column, the
  `control` of another experiment was taken for this one's.
- **Cause.** A log's unused columns were checked only for times, and an order file's only for statuses, refunds and tests.
- **Fix.** `tables/event_columns.py` and `check_void_columns` refuse such a column by name. The device file's `experiment` is used, and
  refused if it never names this one, unless it has one value and an arm besides `control`. An independent model-run test found that one device without an arm at first disabled that refusal.
  A later one found that this one value could name another experiment of the cluster, whose arms turned a lift of +213% into -1.4%. That is refused too
  (`test_arms_of_another_experiment_are_refused`).
- **Cost.** A file whose unrelated column has two event names needs `ignore=NAME`, unless its name shows that, as `attribution_type` does. Flags are recognized by
  name, so one with an unusual name is still missed.
- **Test.** `test_column_that_shows_a_row_to_be_no_sale_is_refused` and the two tests after it in `tests/tables/test_order_columns.py`.
