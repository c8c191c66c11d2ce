# A regrouped product lacked its SKUs on devices

**Found by** a review of the fix of [old rows](bug-old-row-shadows-product.md), on a real node with both SDKs. Release 0.5.0 has it too.

**Symptom.** The items `shirt-M` and `shirt-L` were removed, and `shirt` was added with those SKUs. After `record_order("shirt-M")`, the shirt stayed in the feed.

**Cause.** A display omits each SKU that is an `item_id`. `find_item_ids` also counted removed items, whose keys stay until a compaction. The devices' tests used scripted responses.

**Fix.** It omits the items that an earlier change, or the same one, has removed.

**Cost.** One more table lookup for the SKUs of a change.

**The other order.** If the item was removed after the product was added, or by another part of a large import, the SKU was missing until the next compaction. A commit now looks up its removed
identifiers among the SKUs, and rewrites their owners' displays. A list that has only codes still waits for the compaction. That costs a commit with removals two binary searches for each of them.

**Test.** `test_sku_that_was_a_removed_identifier_names_its_new_product` and `test_sku_names_its_product_once_the_item_with_that_identifier_is_removed` in `tests/device/test_product_identity.py`.
