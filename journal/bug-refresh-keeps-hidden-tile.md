# A hidden or ordered item kept its tile

An independent model-run test of the clients suspected it, and tests of both SDKs confirmed it. `refresh_tile` returned the tile of an item that the
shopper had hidden or ordered, also in another tab. So `TileList` and `useFeed` went on showing it.

Cause: Only the choice of new tiles read those two lists.

Fix: `refresh_tile` returns `None` for such an item. A viewed item keeps its tile, because the shopper returns to it from the product page.

Cost: An app that shows a hidden tile with an undo button loses it at the next refresh, unless it skips that tile.

Tests: `test_tile_of_a_hidden_or_ordered_item_is_removed` and `tile-list.test.ts`.
