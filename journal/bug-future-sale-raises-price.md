# Scheduling a sale raised today's price

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An item sold at 80, with a compare-at price of 100. After a request scheduled a sale at 90 for a later month, it showed 100.

**Cause.** The selling price is stored as a sale. It became the regular price only if the new sale was below it.

**Fix.** It also does if the new sale starts later. That sale then does not apply to the variant, because it is not below its price. The next import repairs a stored item.

**Test.** `test_future_sale_keeps_the_selling_price_until_it_starts`.
