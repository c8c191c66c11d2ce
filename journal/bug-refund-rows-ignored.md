# A refund in a row of its own was not subtracted

- **Found by** an independent model-run test of the connectors.
- **Symptom.** The report gave 100 instead of 60. A later `refunded` row left a `paid` order standing, an order whose first line had the
  quantity 0 lost its total, and a fully refunded order was a conversion.
- **Cause.** Rows other than purchases were dropped before they were matched with an order.
- **Fix.** A refund reduces the order that it names. A credit note with a number of its own reduces its buyer's latest earlier orders. A
  returned item is no purchase.
- **Failed attempt.** The first fix took every unmatched refund for a credit note, unless another matched. An independent model-run review
  showed refunds of earlier orders, cancelled refunds and twice-listed ones reducing the wrong order. An ambiguous number is now refused.
- **Cost.** An order with two rows of different amounts, one of them void, is refused as ambiguous.
- **Test.** `test_order_files_give_the_net_revenue` and `test_returned_item_is_no_purchase` in `tests/tables/test_order_columns.py`.
