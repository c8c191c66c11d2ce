# A variation without a price kept a sold-out product on sale

**Found by** an independent model-run test of the connectors, as a lead.

**Symptom.** A WooCommerce product whose only priced variation was sold out had a tile without a price, because another variation was in stock without one.

**Cause.** The reader took every published variation for an offer. WooCommerce's `variation_is_visible` also needs a price.

**Fix.** A variation without a price is left out, like an unpublished one, if another variation of its product has a price in the file. A later row with a price adds it again.
Leaving out every such variation was rejected on paper: a shop that shows no prices would lose all of its variable products. Storing it as sold out was too, because an update with only its new price would not restock it.

An update that empties the price of its only listed variation was [fixed later](bug-unpublished-variation-on-sale.md).

**Test.** `test_variation_without_a_price_does_not_keep_a_sold_out_product_on_sale`.
