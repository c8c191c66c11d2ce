# A recall in a file's spelling of a SKU hid nothing

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Recalls of `'30235`, as Shopify exports it, and of `4711.0` left their products on sale.

**Cause.** Stored SKUs are normalized, and the names of recalls were not.

**Fix.** Unless a name is an `item_id`, recalling or lifting it also applies to its normal form. Both are stored, so every release enforces them. Repeat an earlier recall of this kind.

**Test.** `test_recall_accepts_a_sku_as_a_file_spells_it`.
