# A request's price gave all variants the sale of one

An independent model-run test of the clients and connectors set the price of a product to 110 while one size was on sale at 40. After that size sold out, the tile still showed 40.

**Cause.** A stated price copied all price fields of the cheapest variant to the others.

**Fix.** Without a `sale_price`, each variant takes only the stated fields and the currency. The next import with a sale column removes a copied sale.

**Test.** `test_price_of_a_request_gives_no_variant_the_sale_of_another`.
