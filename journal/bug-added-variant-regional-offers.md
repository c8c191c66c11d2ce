# An added variant had the wrong regional stock and price

An independent model-run test of the clients and connectors added variants. A sold-out one set the price in CA, an available one left its product
hidden there, and after an import JP showed 100 USD instead of a request's 15000 JPY.

**Cause.** A new variant took the product's regional availability, which is the stock of its other variants, and never took a regional price.

**Fix.** A variant that states its stock inherits only a regional withdrawal. If its file cannot state a region's price, it takes the one that all stored
variants share. The store does not record whether a request or a file hid a product in one region, so a product that is available by default stays hidden there.

**Test.** `test_added_variant_has_its_own_stock_in_each_region` and `test_added_variant_keeps_the_regional_offers_of_a_request`.
