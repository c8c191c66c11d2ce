# Refunds missed their orders, or voided others

- **Found by** an independent model-run test of the connectors.
- **Symptom.** `experiment report` ignored a refund whose `parent_id` was `1.0` or named the `id` column, subtracted 1.00 for a flag of `1.0`, and counted
  "Returned to sender". `import-orders` ignored the full refund of two lines and a return with a `refund_amount`. It voided an order for a refund of its last
  line, and a purchase for the return of an order outside the file.
- **Cause.** Order identifiers and flags kept a data frame's `.0`. Purchases took an order's last line for its total, and did not use `match_refunds`.
- **Fix.** Both are normalized, an order's refunds are compared with the sum of its lines, and returns go through `match_refunds`. An ambiguous parent
  column, return or fulfilment status refuses the file.
- **Of the same kind.** An unknown event such as `refund_issued` was skipped, and is now refused. `30.0000` now equals `30.00`, the fulfilment status `incomplete`
  voids nothing, and a currency column of JPY resolves `12,800`.
- **Cost.** `import-orders` refuses a return that may belong to an earlier order if the buyer has other purchases of that item. Lines with equal amounts may
  repeat the total, so a refund of that amount without an item still voids the order.
- **Test.** New cases of `test_returned_item_is_no_purchase` and the two tests of revenues in `tests/tables/test_order_columns.py`.
