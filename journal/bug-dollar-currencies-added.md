# The report added different dollars

- **Found by** an independent model-run test of the connectors.
- **Symptom.** `$` beside `NT$` or `C$` gave a report.
- **Cause.** An unlisted dollar symbol had the meaning of `$`, and meanings only had to overlap.
- **Fix.** The symbols' texts must be equal, unless a currency column gives the row a definite code.
- **Cost.** None.
- **Test.** `test_column_that_bears_on_the_result_is_refused` in `tests/tables/test_order_columns.py`.
