# An update dropped changes without naming them

An independent model-run test of the connectors sent WooCommerce variations without their product, Shopify's inventory export, and
`sale_end` alone. Each exited with 0 and changed nothing.

**Cause.** Orphans were hidden, ignored columns were named only if no other was read, and dates needed a `sale_price` column.

**Fix.** Orphans and ignored columns are always named, and dates alone change the stored sale.

**Test.** `tests/catalog/readers/test_file_changes.py` and `test_catalog_update_names_what_it_skips`.

**More columns.** A later model-run test found the same silence for a Wix discount or surcharge without `price`, a Shopify inventory policy without a quantity, and a regional
`compare_at_price` without its price. They are now named as ignored (`test_column_that_needs_an_absent_one_is_named`).
