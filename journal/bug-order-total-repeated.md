# An order's total counted for each of its lines

- **Found by** an independent model-run test of the connectors.
- **Symptom.** An order of 100 with three lines gave 300 if its column was named `id`. A transaction that two users reported counted twice.
- **Cause.** Repetitions were found only in a recognized column, and only within one buyer.
- **Fix.** An unused column of identifiers that repeats with its buyer and amount is refused, as is a repeated order of any buyers.
- **Cost.** None.
- **Test.** `test_column_that_bears_on_the_result_is_refused` in `tests/tables/test_order_columns.py`.
