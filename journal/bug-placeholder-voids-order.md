# A placeholder or a name voided an order

- **Found by** an independent model-run review of the readers.
- **Symptom.** `cancelled_at` of `0001-01-01`, `not cancelled`, or an experiment's name in a column `test` removed the order. After the fix
  for refunds, a discount or another order's return removed a purchase.
- **Cause.** Any unknown text was true, and every negative row returned an item.
- **Fix.** Placeholders and negations are unset, and other text is refused by name. A return that repeats a void order, and a discount,
  leave the purchase.
- **Same mistake.** A flag of 1 in a column `refund` was subtracted as an amount. A column of only 0 and 1 is now refused.
- **Cost.** A recognized column of reasons must be named with `--column`.
- **Test.** `test_order_files_give_the_net_revenue` and `test_returned_item_is_no_purchase` in `tests/tables/test_order_columns.py`.
