# Showing a product in a region restocked its variants

An independent model-run test of the clients and connectors hid and showed a product in DE. After the next update of a variant, DE had a sold-out variant's 50 instead of 91.

**Cause.** Each change of variants first copied the product's regional availability to all of them.

**Fix.** A regional withdrawal stays on the product, unless the file states stock for that region. Showing applies only to the variants with stock, if there are any.

**Test.** `test_variants_keep_their_stock_while_a_region_hides_the_product`.
