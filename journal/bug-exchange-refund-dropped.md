# The report dropped part of an exchange's refund

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** A buyer paid 50, and then exchanged the item for one of 12 in a single order. `experiment report` counted a revenue of 50 instead of 12.
- **Cause.** A refund that names an order of the file reduced only that order, and the rest was discarded.
- **Fix.** A negative row reduces the buyer's earlier sales of its item: first if its own order has no such item, and otherwise with what remains.
- **Regression.** At first only rows with an amount showed an order's items. An independent model-run review refunded an item of an order whose total was in its first row, and another order was reduced.
- **Cost.** A refund that exceeds its order, as with shipping, now reduces another order of the same item. Without an item column, the rest is still discarded, because it may be shipping.
- **Test.** `test_exchange_refunds_the_earlier_order_of_its_item` in `tests/tables/test_order_columns.py`.
