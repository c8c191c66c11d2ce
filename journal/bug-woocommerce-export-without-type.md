# Variations became products without a Type column

An independent model-run test of the clients and connectors exported `ID,SKU,Name,In stock?,Regular price,Parent` from WooCommerce. Each variation got a tile.

**Cause.** Only `Parent` was unknown to plain CSV, and detection needed two such columns.

**Fix.** `Parent` beside a price or stock column in WooCommerce's spelling selects that format, if it reads every other known column.

**Test.** `test_woocommerce_export_without_a_type_column_keeps_its_variations`.
