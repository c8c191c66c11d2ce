# One returned item voided the delivered ones

- **Found by** an independent model-run test of clients and connectors.
- **Symptom.** Rows of one order with `delivered` and `returned` in `delivery_status`, or false and true in `is_cancelled`, gave a revenue of 0 instead of 70.
- **Cause.** Neither a valid delivery status nor a false flag counted as a status of the row's own, so the row took that of its order's other row.
- **Fix.** A row takes another's void value only if its own cell in that column is empty. Otherwise the rules of `status` apply.
- **Review.** An independent model-run review showed that the first fix took `NaT`, a false `test` and the items under a cancelled order row for own statuses.
  It also showed that one total with a returned item counted in full or not at all, by the rows' order. That is now refused unless the refund is known.
- **Cost.** `experiment report` refuses such a file if several rows have revenue, until `--column order_id=` says that they add up.
- **Test.** `test_void_item_leaves_the_items_with_their_own_status` in `tests/tables/test_order_columns.py`.
