# An update of a product's own row neither starts nor ends its sale

**Found by** an independent test of the clients.

**Symptom.** A file has the columns `id,sku,parent_id,title,price,sale_price`, and variants that inherit the product's price of 40. An update with the
product's row and a new `sale_price` of 25 left the tile at 40. One with an empty `sale_price` left an ended sale at 25. Both apply if the regular
price changes too, or without the `sku` column. A WooCommerce product that an update has made simple loses its sales likewise.

**Cause.** `drop_restated_prices` in `catalog/products/repetitions.py` takes the row for an item that a request sends back, and drops the unchanged
`price`. `_patch_all_variants` in `catalog/products/upserts.py` then takes the row for a parent without a price, and drops every price field.

**Fix.** A file's parent row never counts as an item that a request sends back.

**Test.** `tests/catalog/readers/test_partial_rows.py`.
