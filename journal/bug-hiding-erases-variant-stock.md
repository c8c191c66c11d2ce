# A stock row of a hidden product sold out its other variants

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A request hid a product, a file restocked only L, and a request showed the product. S stayed sold out. The same happened in a region.

**Cause.** The row shows only L, so the other variants took the product's `available: false` and lost their own stock.

**Fix.** They keep it in `own_stock`, until their own row or a request that shows the product.

**Test.** `test_showing_a_product_restores_the_variants_that_no_row_has_restocked`.
