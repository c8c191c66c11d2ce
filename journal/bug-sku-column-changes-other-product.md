# An update by SKU changes the product whose ID equals that SKU

**Found by** an independent test of the clients.

**Symptom.** A WooCommerce export has a hat with `ID` 10 and `SKU` 11, and a sofa with `ID` 11. The update `SKU,Regular price` / `11,45` put the
sofa's tile at 45 instead of 900, and left the hat alone. The hat's whole row without `ID` renamed the sofa or, if unpublished, removed it. The
command printed no warning. A plain file with `id` and `sku` behaves alike. The manual says that an ambiguous `sku` is refused.

**Cause.** Without an `ID` column, the SKU becomes the `item_id` (`catalog/readers/woocommerce.py`, and the synonyms in `flat.py`).
`_check_product_ids` and `_check_additions` in `catalog/readers/partial_files.py` never ask whether a row that matches a stored `item_id` is another
product's SKU, and the layout does not record the import's identifier column.

**Fix.** The layout records the import's identifier column, and whether it had SKUs beside it. `readers/identifier_kinds.py` refuses a SKU that equals a stored
`item_id` if another product has that SKU, or if most imported products had SKUs that differ from their IDs, which covers a draft's SKU. It also checks `parent_sku`, a row
with an empty `ID`, and the reverse case: an `ID` after an import by SKU.

**Cost.** An update by `sku` scans the catalog once, unless the import's identifier was a SKU. A draft's SKU and the reverse case are detected from the first import after the upgrade.

**Test.** `tests/catalog/readers/test_identifier_kinds.py`.
