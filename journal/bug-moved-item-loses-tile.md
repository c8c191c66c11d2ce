# An item that changes its slot loses its tile (open)

**Found by** reading, in an independent model-run test of the catalog.

**Symptom.** After the 1,000 best sellers of 5,000 items sold out, `refresh_tile` removed 861 of the 4,000 available items' tiles until their details arrived.

**Cause.** The plan moves available items into the first slots. Offers empty both slots at once, and the rows that refill them come later.

| Attempt | Result |
|---|---|
| Move no items | The tiles stay, but a device with four blocks gets no item after a stock-out. Three tests of `tests/catalog/test_plans.py` fail |
| Remove the limit on rows | No change, because such a backlog waits for a pack. Four tests of `tests/candidates/test_compact.py` fail |
| Also do not wait for a pack | The tiles stay. Every device's next response has 144 KB of rows where a datagram exchange has room for 10 KB, which is the surge that packs prevent |

Keeping the tile on the device was rejected on paper: the device cannot tell a move from a recall once over 64 items were withdrawn, and it lacks the new price.
A fix needs a field for moves in the offers, in both SDKs, which was not attempted.

**Test.** `test_tiles_stay_with_current_prices_while_their_items_change_slots` is expected to fail.
