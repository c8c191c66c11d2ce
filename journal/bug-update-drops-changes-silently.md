# An update dropped changes without naming them

An independent model-run test of the connectors sent WooCommerce variations without their product, Shopify's inventory export, and
`sale_end` alone. Each exited with 0 and changed nothing.

**Cause.** Orphans were hidden, ignored columns were named only if no other was read, and dates needed a `sale_price` column.

**Fix.** Orphans and ignored columns are always named, and dates alone change the stored sale.

**Test.** `tests/catalog/readers/test_file_changes.py` and `test_catalog_update_names_what_it_skips`.
