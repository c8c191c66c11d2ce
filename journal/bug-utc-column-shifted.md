# `--time-zone` shifted a column in UTC

- **Found by** an independent model-run test of the connectors.
- **Symptom.** Orders near the ends of the period were misplaced by the zone's offset.
- **Cause.** `date_created_gmt` was read like any column without offsets.
- **Fix.** A column whose name starts or ends with `gmt` or `utc` is in UTC.
- **Cost.** None.
- **Test.** `test_time_zone_does_not_shift_a_utc_column` in `tests/tables/test_order_columns.py`.
