# An update skipped WooCommerce variations without their parent's row

An independent model-run test of the connectors sent only the variations whose price had changed. An [earlier fix](bug-update-drops-changes-silently.md)
named them, but the tile kept its price.

**Cause.** `Parent` usually holds the product's SKU, which only the product's own row mapped to its `item_id`.

**Fix.** `catalog update` looks such references up in the stored catalog, and reads the file again. The rows then change only their own variants.
A reference must name exactly one stored product with variants, so [leftover variations](bug-leftover-variations.md) are still skipped and named. So are
those of a product that 0.3.0 stored, until its next import.

**Cost.** Such an update scans the catalog once.

**Test.** `test_variation_without_its_parent_row_changes_only_itself` and `test_catalog_update_names_what_it_skips`.
