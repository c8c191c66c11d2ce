# An added variant had the wrong regional stock and price

An independent model-run test of the clients and connectors added variants. A sold-out one set the price in CA, an available one left its product
hidden there, and after an import JP showed 100 USD instead of a request's 15000 JPY.

**Cause.** A new variant took the product's regional availability, which is the stock of its other variants, and never took a regional price.

**Fix.** A variant that states its stock inherits only a regional withdrawal. If its file cannot state a region's price, it takes the one that all stored
variants share.

**Test.** `test_added_variant_has_its_own_stock_in_each_region` and `test_added_variant_keeps_the_regional_offers_of_a_request`.

**Review.** A model-run review of the first fix found that a variant of 90 EUR inherited the 11 EUR of a single variant of 10 EUR. A regional price is now inherited only
with an equal default price, or if variants of several prices share it (`test_added_variant_does_not_take_the_regional_price_of_a_cheaper_one`).
Otherwise the new variant has its default price there, even if a request set the regional one.
That test also showed that a new variant took all values of a single one that the same update named, which is fixed.

**Still open.** A product that is sold out in a region stays hidden there when an available variant is added without a row for that region. Two attempts
told a stock-out from a request's withdrawal by the default stock and by a regional price. The review broke both, because the stored items are equal, and they
were undone: showing a withdrawn product is worse. An added variant also lacks a sale that an earlier request set. Both have expected failures.
