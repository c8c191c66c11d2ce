# A SKU outranked an `item_id` in orders, views and related items

**Found by** an independent test of the catalog. In a table with mostly SKUs, `101` named the sofa with that SKU instead of the lamp with that `item_id`.

**Cause.** The kind of name that matched more rows took precedence, so other rows decided what a row meant.

**Fix.** An `item_id` wins, as everywhere else. Only a column of orders or events whose own name has `sku` in it reverses that: WooCommerce's numeric identifiers and SKUs overlap, and its order exports name SKUs.

**Test.** `test_item_id_outranks_a_sku_unless_the_column_names_skus`, which replaces the test of the majority rule.
