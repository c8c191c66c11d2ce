# A refund that each item's row repeats was subtracted several times

- **Found by** an independent model-run test of clients and connectors.
- **Symptom.** An order of 100 with `total_refunded` = 10 in each of its three rows counted as 80.
- **Cause.** Each row with a refund and no revenue was a refund of its own, and the order's total absorbed only the first.
- **Fix.** In a column that is named as a total, an amount equal to the order's is a repetition. Under another name, such rows may be each item's refund,
  so the report refuses them if they exceed the order's.
- **Cost.** That refusal.
- **Test.** `test_refund_that_each_item_repeats_counts_once` in `tests/tables/test_order_columns.py`.
