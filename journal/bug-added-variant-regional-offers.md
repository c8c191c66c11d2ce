# An added variant had the wrong regional stock and price

An independent model-run test of the clients and connectors added variants. A sold-out one set the price in CA, an available one left its product
hidden there, and after an import JP showed 100 USD instead of a request's 15000 JPY.

**Cause.** A new variant took the product's regional availability, which is the stock of its other variants, and never took a regional price.

**Fix.** A variant that states its stock inherits only a regional withdrawal. If its file cannot state a region's price, it takes the one that all stored
variants share.

**Test.** `test_added_variant_has_its_own_stock_in_each_region` and `test_added_variant_keeps_the_regional_offers_of_a_request`.

**Review.** A model-run review of the first fix found that a variant of 90 EUR inherited the 11 EUR of a single variant of 10 EUR. A regional price is now inherited only
with an equal default price, or if variants of several prices share it (`test_added_variant_does_not_take_the_regional_price_of_a_cheaper_one`).
That test also showed that a new variant took all values of a single one that the same update named, which is fixed.

**Failed attempts.** A product that was sold out in a region stayed hidden there when an available variant was added. Two attempts told a stock-out from a request's
withdrawal by the default stock and by a regional price. The review broke both, because the stored items were equal. For the same reason, an added variant lacked a request's sale.

**Second fix.** The item now stores where those values came from.

| Mark | Set when | An added variant |
|---|---|---|
| `is_sold_out`, in an offer | A variant's own row makes it unavailable by stock. A request, a product's row or a status is a withdrawal instead, until a restock | Has its own stock in that region |
| `shared_prices`, in the product | A request, or an update without variants, changes a sale or a regional price. It ends when a file gives a variant another value | Takes the value, unless its row states that field or it has another currency there |

**Limits.** Earlier releases stored neither mark, and a catalog of 0.3.0 stores none before its first import after the upgrade. Such values keep the first fix's rules.

**Test.** `tests/catalog/readers/test_added_variants.py` checks that random requests give the same tiles before and after a variant is added.
