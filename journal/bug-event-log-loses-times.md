# An event log lost its times

- **Found by** an independent model-run test of the connectors.
- **Symptom.** With the column `occurred_at`, or one timestamp of 0, 200 sessions became 20.
- **Cause.** An unrecognized column was ignored, and one implausible number turned all times into ordinals.
- **Fix.** An unused column of times is refused. Among times, 0 is a missing value, and any other implausible number is an error.
- **Cost.** None.
- **Test.** `test_event_log_keeps_its_times` and `test_event_log_with_an_unrecognized_time_column_is_refused` in
  `tests/tables/test_order_columns.py`.
