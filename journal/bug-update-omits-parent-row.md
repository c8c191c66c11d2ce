# An update with one row of a product misread it

**Found by** an independent model-run test of the connectors, with delta files that have the `id` and `parent_id` columns of the import.

**Symptom.** A variant's row alone cleared the price, sale or regions that it had inherited, replaced the product's title, and put a draft on sale. The product's row alone
gave its from-price or its quantity of 0 to every variant.

**Cause.** The reader copies a parent's values into its variants, and nothing recorded that the shop's products have rows of their own.

**Fix.** The head records whether most groups of the last import had such a row. A variant's row alone then adds no product, and changes no descriptive field that every group took from its own row.
A row whose meaning depends on an omitted one is refused with the rows to add.

| Rejected on paper | Why |
|---|---|
| A mark on each stored product | A draft is not stored |
| Keep the stored value for an empty cell | A variant's own sale could then never end |
| Store the parent's row, and read the update together with it | It would undo the requests that have changed the product since |

**Cost.** If its products' rows have prices, such a shop must send that row to end a variant's sale. The check starts with the first import after the upgrade, and an update with an `item_group_id` reads its stored products once more.

**Review.** A model-run review found that the first fix silently dropped an image or title that only the variants' rows had, gave a false reason for a skipped product, and refused the end of
a sale that no parent could have had. The head now records which fields the products' rows supplied. If some groups lack a row, a variant's title replaces its product's, as in 0.3.0.
The rules apply only to files in the import's format, because a Merchant feed has no such rows.
A product's price alone applies, as in 0.3.0, if all variants have one price. Drafts count as groups only if no group is published.

**Second fix.** One flag for the whole file either let a variant's title replace its product's, or dropped the real title changes of the groups without a row. Each product now marks
the fields that its own row supplied, as names such as `parent.title` in `row_fields`. A field of its own would have needed a new catalog format, because items refuse unknown fields.
Earlier builds of format 6 keep these names and ignore them, and only a product with stored variants has them, which needs that format anyway. The head's list still protects
products that were stored without marks. A product gains about 70 bytes in the source blobs, and none on a device.

**Regressions.** An independent model-run test of the clients found two in the review's fixes. A product's row alone replaced prices that its variants merely had in common: it ended their sale,
or showed a from-price that no variant cost. It now applies only with the mark `parent.price`, which a product has while every variant has that row's prices
(`test_row_of_a_product_does_not_replace_the_equal_prices_of_its_variants`). And an update that omitted the import's `link` column was detected as another format, which turned all of these rules off.
A table with the same name for its group column now follows them too (`test_rules_for_parent_rows_apply_if_another_column_changes_the_format`).
A model-run review then found that a stock file set the price mark, because its rows all had the same empty price. Only an import with a price in the product's row sets it now, and an update can only keep or clear it
(`test_update_does_not_make_the_prices_of_variants_inherited`).

**Test.** `test_update_with_one_row_of_a_product_equals_an_import_or_is_refused` and `test_row_of_a_variant_changes_only_the_fields_that_its_product_row_lacked`.
