# A regrouped product lacked its SKUs on devices

**Found by** a review of the fix of [old rows](bug-old-row-shadows-product.md), on a real node with both SDKs. Release 0.5.0 has it too.

**Symptom.** The items `shirt-M` and `shirt-L` were removed, and `shirt` was added with those SKUs. After `record_order("shirt-M")`, the shirt stayed in the feed.

**Cause.** A display omits each SKU that is an `item_id`. `find_item_ids` also counted removed items, whose keys stay until a compaction. The devices' tests used scripted responses.

**Fix.** It omits the items that an earlier change, or the same one, has removed.

**Cost.** One more table lookup for the SKUs of a change.

**Open.** If the item is removed after the product was added, the SKU is missing until the next compaction of the whole catalog. By reading, so it is if another part of a large import
removes the item. A fix must rewrite other products' displays in the removal's commit. `tests/open_bugs/test_device_lacks_catalog_facts.py` shows the first case.

**Test.** `test_sku_that_was_a_removed_identifier_names_its_new_product` in `tests/device/test_product_identity.py`.
