# An update duplicated a product, or cleared its variations' prices

An independent model-run test of the connectors listed both as leads, and both reproduced. A row with a title and only a stored SKU added a second tile.
The empty price of a variable product in WooCommerce's `ID,Regular price` cleared the price of every variation.

**Cause.** Such a file lacks the columns that told products from variants in the import, and each row counted as a product.

**Fix.** The update is refused with the missing column, unless its identifier column is `item_id`, `product_id` or `handle`, or is named with `--column`.

**Cost.** Any other update that adds a product scans the catalog once.

**Test.** `test_update_without_the_identifying_columns_of_its_import_is_refused`.

**Review.** A model-run review of the first fix found that it missed `ID,Sale price`, and a variation that a row names only by its `ID`. Both are now refused.
