# An item that changed its slot lost its tile

**Found by** reading, in an independent model-run test of the catalog.

**Symptom.** After the 1,000 best sellers of 5,000 items sold out, `refresh_tile` removed 861 of the 4,000 available items' tiles until their details arrived.

**Cause.** The plan moves available items into the first slots. Offers empty both slots at once, and the rows that refill them come later.

| Attempt | Result |
|---|---|
| Move no items | The tiles stay, but a device with four blocks gets no item after a stock-out. Three tests of `tests/catalog/test_plans.py` fail |
| Remove the limit on rows | No change, because such a backlog waits for a pack. Four tests of `tests/candidates/test_compact.py` fail |
| Also do not wait for a pack | The tiles stay. Every device's next response has 144 KB of rows where a datagram exchange has room for 10 KB, which is the surge that packs prevent |

Keeping the tile on the device was rejected on paper: the device cannot tell a move from a recall once over 64 items were withdrawn, and it lacks the new price.

**Fix.** While a device lacks such rows, each response lists the moved items' numbers and prices in `moved_offers`, and both SDKs refresh tiles from it. The list replaces
the previous one, so a later recall or price needs no other mechanism.

**Cost.** Up to half of the space for rows, while they do not fit one response. An overloaded gateway omits the list.

**Items that leave the library.** Both SDKs also removed the tile of an item that had left the device's blocks, whatever its offer. That rule predates `withdrawn_item_numbers`,
which covers the whole catalog. Such a tile now stays like one from an earlier slate: for five minutes, unless its offer may have changed.

**What has no fix.** A request must not depend on which tiles are visible, and a product page can give a device a tile of any item. A bounded response therefore cannot give every
new price: 5,000 random prices of 20 bits take 12.5 KB, and an exchange has about 10 KB. The same holds for stock-outs, so a tile still goes if those alone exceed a response.

We first concluded that a tile must also go if the prices overflow. A review of the proofs refuted that, because a sale changes no availability. Such a tile now
[stays without its price](bug-sale-removes-tiles.md).

The list of withdrawals ended far below that bound, at 64 items. [A later entry](bug-short-withdrawal-list.md) extends it.

**A longer list.** With 40,000 items, we raised the limit of 8,192 withdrawals to 65,536 in a trial, and watched an unchanged tile outside the library.

| Changed prices between two syncs | 3,000 | 8,000 | 12,000 | 30,000 |
|---|---|---|---|---|
| Limit of 8,192 | Kept, 2.4 KB | Kept, 4.2 KB | Removed | Removed |
| Limit of 65,536 | Kept, 2.4 KB | Kept, 4.2 KB | Kept, 4.9 KB | Removed, 5.5 KB |

The tile still went at 30,000, where the device keeps only 16,384 items. The response grows with the changes, and devices of 0.5.0 refuse one with a longer list.
So the trial only moved the limit, and we did not keep it. `tests/open_bugs/test_device_lacks_catalog_facts.py` shows that limit with stock-outs.

**Test.** `test_tiles_stay_with_current_prices_while_their_items_change_slots` and `tile-list.test.ts`. `test_tile_stays_after_its_item_has_left_the_library_until_its_offer_changes` and
`test_tile_has_its_new_price_or_none_while_the_changed_prices_exceed_one_response` cover the other two cases.
