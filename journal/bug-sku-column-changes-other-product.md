# An update by SKU changes the product whose ID equals that SKU

**Found by** an independent test of the clients.

**Symptom.** A WooCommerce export has a hat with `ID` 10 and `SKU` 11, and a sofa with `ID` 11. The update `SKU,Regular price` / `11,45` put the
sofa's tile at 45 instead of 900, and left the hat alone. The hat's whole row without `ID` renamed the sofa or, if unpublished, removed it. The
command printed no warning. A plain file with `id` and `sku` behaves alike. The manual says that an ambiguous `sku` is refused.

**Cause.** Without an `ID` column, the SKU becomes the `item_id` (`catalog/readers/woocommerce.py`, and the synonyms in `flat.py`).
`_check_product_ids` and `_check_additions` in `catalog/readers/partial_files.py` never ask whether a row that matches a stored `item_id` is another
product's SKU, and the layout does not record the import's identifier column.

**Open.**

**Test.** `tests/open_bugs/test_sku_column_changes_other_product.py`.
