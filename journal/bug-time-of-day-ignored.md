# The report ignored the time of day

- **Found by** an independent model-run test of the connectors.
- **Symptom.** With `date,time`, orders of the period's first and last day were misplaced.
- **Cause.** The first recognized name decided, whatever its values were.
- **Fix.** `select_time_column` prefers a column with times of day, and joins a date with a time, in event logs too.
- **Cost.** None.
- **Test.** `test_order_files_give_the_net_revenue` in `tests/tables/test_order_columns.py`.
