# A tile outside the library kept an old price

An independent model-run test of the catalog found it, with [the recalls](bug-tile-outlives-recall.md). After a sync, a tile from a
product page, an earlier slate or a hidden block kept its old price for up to 300 s, because no response mentioned its item.

Fix: The list of withdrawals also has the region's repriced items, and a related item's `catalog_revision` covers prices. Both SDKs
drop such a tile without any change. Sending the new prices would take several times the bytes, for items that few devices show.

Cost: The list fills its 256 bytes sooner. If over 64 items are added, repriced or sold out between two syncs, every older tile
that the device does not hold is removed, and so are the items of an older product page.

Tests: `test_tile_outside_the_library_has_no_outdated_price_after_a_sync` and the two tests after it.
