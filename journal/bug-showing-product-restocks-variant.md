# Showing a hidden product restocked its sold-out variant

**Found by** an independent test of the catalog.

**Symptom.** A product from a request was hidden, its size S sold out, and it was shown again. The tile had the price of S.

**Cause.** Without rows, hiding overwrote the stock instead of masking it, and the first change by SKU copied that to every variant.

**Fix.** In the compact form, `available: false` is the mask, and a stock-out has a mark.

**Cost.** See [the design](catalog-one-representation.md#cost).

**Test.** `test_showing_a_product_restores_the_stock_of_each_variant`.
