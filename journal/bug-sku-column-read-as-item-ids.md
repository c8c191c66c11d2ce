# A column of SKUs was read as `item_id`s

**Found by** a review of [the fix of their precedence](bug-sku-outranks-item-id.md), on a real node.

**Symptom.** 101 is a lamp's `item_id` and a sofa's SKU. A table with `sku,related_sku` related the lamp, and so did orders by `Artikelnummer` or `variant_id`. The majority rule
of 0.5.0 had chosen the sofa. In both, the update `Artikelnummer,Angebotspreis` of a German WooCommerce shop changed the product whose ID equals the SKU.

**Cause.** Only the letters `sku` marked such a column, and a table of related items never passed the mark on.

**Fix.** `is_sku_column` also knows variants and WooCommerce's translations, and decides for each column of related items. An update's column that identified the last import keeps naming products.

**Cost.** If a catalog's `item_id` is its `Artikelnummer`, and equals another product's SKU, an order with that column names the other product.

**Tests.** `test_each_column_of_related_items_may_name_skus`, `test_name_of_the_item_column_tells_whether_it_has_skus`, and the German case in `tests/catalog/readers/test_identifier_kinds.py`.
