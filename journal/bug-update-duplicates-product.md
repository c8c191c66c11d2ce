# An update duplicated a product, or cleared its variations' prices

An independent model-run test of the connectors listed both as leads, and both reproduced. A row with a title and only a stored SKU added a second tile.
The empty price of a variable product in WooCommerce's `ID,Regular price` cleared the price of every variation.

**Cause.** Such a file lacks the columns that told products from variants in the import, and each row counted as a product.

**Fix.** The update is refused with the missing column, unless its identifier column is `item_id`, `product_id` or `handle`, or is named with `--column`.

**Cost.** Any other update that adds a product scans the catalog once.

**Test.** `test_update_without_the_identifying_columns_of_its_import_is_refused`.

**Review.** A model-run review of the first fix found that it missed `ID,Sale price`, and a variation that a row names only by its `ID`. Both are now refused.

## A row with another `item_group_id`

A later model-run test of the connectors changed, added or emptied the `item_group_id` of a stored row. The offer was then in two products, and the first kept its old price and stock.

**Cause.** The check ran only for files without that column.

**Fix.** A row that would add an offer is refused if exactly one other product has its identifier. Moving the offer was rejected on paper: a feed whose groups differ from the imported
product identifiers would remove the stored products. A whole import repairs an offer that is already stored twice.

**Test.** `test_update_that_moves_an_offer_to_another_product_is_refused`.
