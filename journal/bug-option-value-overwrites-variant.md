# Another option value overwrote a product's only variant

An independent model-run test of the clients and connectors imported a Shopify product in size S, and updated a sold-out XL. The product disappeared.

**Cause.** A single variant was not stored, so only its SKU could tell it from another. Option values were also compared although the update lacked an
option column, which added variants beside the outdated ones.

**Fix.** A single variant with option values is stored, from its next import on. An update without SKUs that has other option columns is refused.

**Cost.** One more stored variant for such a product. It is not stored while a node runs 0.3.0, where the first fix had such files refused.

**Test.** `test_another_option_value_is_not_the_only_stored_variant` and `test_update_without_one_of_the_option_columns_is_refused`.

**Review.** A model-run review of the first fix found that a SKU from a request did not reach the newly stored variant, so a later row added a second one.
It now does (`test_sku_of_a_request_names_the_only_variant`).
