# A Wix price update dropped surcharges and discounts

An independent model-run test of the clients and connectors updated only `price`. Tiles showed 110 instead of 160, and 95 instead of 85.50.

**Cause.** An absent `surcharge` or `discountValue` column counted as 0. Only the resulting prices are stored.

**Fix.** Such an update is refused, with the missing columns, if the stored product has a discount or variants of different prices. Equal surcharges on all
variants cannot be told from none.

**Test.** `test_wix_price_needs_the_columns_that_adjusted_the_stored_one`.
