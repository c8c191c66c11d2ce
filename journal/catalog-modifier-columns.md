# A product records which columns modified its price or stock

**Problem.** A surcharge, a stock policy or a pre-order changes what a price or a quantity means, and only the result was stored. An update without that column took its default.

| Option | Assessment, on paper |
|---|---|
| Infer it from the stored prices | It was in use, and missed equal surcharges. Nothing shows a stock policy |
| Require each column that the last import had | It refuses every Shopify file of quantities, also where all variants have the default |
| Store the values in each variant, and apply them | No refusal, but a single variant loses its compact form, and nodes of 0.5.0 drop the values when they write |
| **A mark such as `modifier.surcharge` in the product's `row_fields`** | Chosen. Release 0.5.0 keeps unknown names there |

An import sets the marks. An update adds them, and clears one only if it has that column for every variant.

**Cost.** The mark is the product's, so a quantity of 0 is refused for each of its variants. The first import after the upgrade sets the marks, and counts those products as updated.

**Random histories.** The independent test's script ran about 5,000 steps in each of five formats against a model of the shop. Each remaining kind of difference that was read came from a
product that was not stored. Published again, it is skipped without a title, in stock without a stock column, and its own product without its `item_group_id`. One was fixed: with
only a sale price, it got a tile without a price (`test_row_that_publishes_a_draft_without_its_price_is_skipped_and_named`).
