# A refund that each item's row repeats was subtracted several times

- **Found by** an independent model-run test of clients and connectors.
- **Symptom.** An order of 100 with `total_refunded` = 10 in each of its three rows counted as 80.
- **Cause.** Each row with a refund and no revenue was a refund of its own, and the order's total absorbed only the first.
- **Fix.** In a column that is named as a total, an amount equal to the order's is a repetition. Under another name, such rows may be each item's refund,
  so the report refuses them if they exceed the order's.
- **Review.** An independent model-run review showed that the first fix turned a refund's row with the status `refunded` into a void order, and kept the purchases
  of an order whose refund exceeds its total. Both are repaired.
- **Cost.** That refusal.
- **Test.** `test_refund_that_each_item_repeats_counts_once` in `tests/tables/test_order_columns.py`.
