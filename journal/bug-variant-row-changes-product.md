# A supplemental feed's row changed all variants

An independent model-run test of the clients and connectors imported a Merchant feed whose `item_group_id` was its first variant's `id`. A later row with only that `id`
and `out_of_stock` hid the whole product. The row of another variant was skipped or, with a title, became a product.

**Cause.** A row without `item_group_id` always named a product.

**Fix.** An update looks such an `id` of a Merchant feed up among the stored variants. In plain CSV, an identifier of both a product and one of its variants
is refused, unless its column is `item_id`, `product_id` or `handle`, or is named with `--column`.

**Cost.** Such an update reads its stored items first, and a Merchant feed with an unknown `id` scans the catalog.

**Test.** `test_supplemental_feed_changes_the_variant_that_it_names` and `test_row_that_may_name_a_product_or_its_variant_is_refused`.

**Review.** A model-run review found that a sold-out variant's row then replaced its product's title and link, as rows with `item_group_id` always had.
Only the first listed variant now does, as in an import (`test_only_the_first_listed_variant_describes_its_product_in_an_update`).
