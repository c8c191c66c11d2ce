# A tile outside the library kept the previous region's price

A model-run review found it. After a token for DE and two syncs, a product page's tiles still showed dollars beside tiles in euros.

Cause: Such a tile was judged only by its catalog revision, which is the same in every region.

Fix: In both SDKs, a tile records its library. With another library, a tile that the device does not hold is dropped, and so are the
latest product page's remaining items.

Cost: The same happens when the catalog's identifier changes.

Tests: `test_related_items_of_the_previous_region_are_dropped`, and its counterpart in `product-page.test.ts`.
