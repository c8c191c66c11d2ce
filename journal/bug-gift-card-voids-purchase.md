# A gift card's row voided a purchase

**Found by** a model-run review, as a lead. It reproduced in all 12 forms that were tried (`tests/tables/test_gift_cards.py`).

**Symptom.** `import-orders` dropped a shoe for 50.00 if its order also had a gift card's line of -50.00, with or without a SKU. An exchange did the same.
So did a refunded or returned gift card without a SKU.

**Cause.** A negative amount in an order with one priced item counted as that order's refund, whatever item it named. A row without an item counted as the whole order.

**Fix.** A negative line for an item that its order lacks is a payment, unless an event, a parent order or its SKU calls it a refund. A row without an item is one line
of its order if an unused column calls it a gift card, a coupon or the like, and has another value in the order's items. That condition keeps a
`tender` column with `gift card` in every row from hiding a real refund. A refunded row with a smaller amount than one of the items is not the order.

**Items without a name.** The first fix required a value in the items' rows, because a column that only refunds fill looks the same. So the gift card still voided an order whose items had only a SKU.
The column's name tells the two apart: `refund_to` or `reason` describes a refund, and `name`, `note` or `coupon_code` a line. A column such as `tender` fits both, so the file is refused with both remedies.
A column that decides is no longer reported as ignored, because following that warning with `--column ignore=name` voided the order again.

**Not changed.** A negative line with no item and no description cannot be told from a refund, and stays one: `1,shoe,50.00` followed by `1,,-50.00` is the whole record of a refunded shoe, and of one that a gift card paid for. Refusing it was rejected on paper, because
the manual documents that form of a refund, and the error only omits a purchase from the related items. In an experiment's report, such lines still reduce the
order's revenue, as the file states.
