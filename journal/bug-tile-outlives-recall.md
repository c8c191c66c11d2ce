# A tile outside the library outlived its recall or sale

**Found by** an independent model-run test of the catalog.

**Symptom.** A tile from a product page or an earlier slate stayed for up to 300 s after its item was recalled or removed. A related item kept its sale price after `sale_end`.

**Cause.** Syncs updated only the library and the current slate, and a related item had no sale period.

**Fix.** A related item has `sale_end` and `catalog_revision`. Each response lists the region's items that became unavailable since the device's revision, whatever the device shows.
Asking for the visible tiles would have revealed them. The list has at most 64 items. If more changed, the device drops every older tile that it does not hold. A compaction keeps
the latest removals, which it used to drop.

**Cost.** About 4 bytes in each response and 4 for each listed item, and one more query for each region when a gateway adopts a change of stock. In a shop where over 64 items sell out between two syncs,
such tiles last until the next sync.

**Test.** `tests/device/test_product_pages.py` and `sdk/typescript/test/product-page.test.ts`.
