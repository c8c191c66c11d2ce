# Refunds missed their orders, or voided others

- **Found by** an independent model-run test of the connectors.
- **Symptom.** `experiment report` ignored a refund whose `parent_id` was `1.0` or named the `id` column, subtracted 1.00 for a flag of `1.0`, and counted
  "Returned to sender". `import-orders` ignored the full refund of two lines and a return with a `refund_amount`. It voided an order for a refund of its last
  line, and a purchase for the return of an order outside the file.
- **Cause.** Order identifiers and flags kept a data frame's `.0`. Purchases took an order's last line for its total, and ignored the order that a return names.
- **Fix.** Both are normalized, an order's refunds are compared with the sum of its lines, and a return whose number precedes the file's
  orders is skipped. An ambiguous parent column or fulfilment status refuses the file.
- **Of the same kind.** An unknown event such as `refund_issued` was skipped, and is now refused. `30.0000` now equals `30.00`, the fulfilment status `incomplete`
  voids nothing, and a currency column of JPY resolves `12,800`.
- **Failed attempt.** An independent model-run test broke the first fix. It read `6.985` as thousands, refused `Free` and `view_return_policy`, and missed a
  repeated total that was refunded with its shipping. It also sent returns through `match_refunds`, where one discount line hid all that had their own number.
- **Cost.** With random order identifiers, the return of an order outside the file still cancels another purchase of that item. Lines with equal amounts may
  repeat the total, so a refund of that amount without an item still voids the order.
- **Test.** New cases of `test_returned_item_is_no_purchase` and the two tests of revenues in `tests/tables/test_order_columns.py`.
