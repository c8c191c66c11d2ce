# A shop-wide sale removed the tiles of available items

**Found by** a model-run review of the proofs, which refuted [an earlier argument](bug-moved-item-loses-tile.md) that no fix exists.

**Symptom.** After 9,000 price changes, `refresh_tile` removed every tile whose item the device did not hold. After 5,000, it removed those of all repriced items whose blocks were hidden.

**Cause.** One list had both the repriced and the unavailable items. A device could not tell them apart, and prices could overflow the list.

**Fix.** If that list has a gap, or 1,024 repriced items, the response also has `stock_changes`: only the items that became unavailable or got a near end. Both SDKs keep any other
tile, also one of a personal slate. Its price is empty if it may have changed, until the device holds the item again. The limit of five minutes still applies.

| Option | Result |
|---|---|
| Send the unavailable items in place of the earlier withdrawals, only after a gap | Built first. It kept tiles after 9,000 changes, but not after 5,000, which fit the list, nor after several such syncs had overflowed the device's own list |
| Send both lists in every response | Not built. The download's target has no bytes to spare, and each sync would write a second list |
| Follow the second list at each revision | Not built. A worker follows it only when a sync needs it, and reads at most 65,536 rows of a table |

**Cost.** Two fields, which only requests of `protocol_level` 3 get, so apps and gateways of 0.5.0 behave as before. A sync with up to 64 changes runs no new code, and one with up to 1,023
a subtraction and a comparison. The device's stored list has a further field. A tab of 0.5.0 cannot read it, and keeps its own list.

**Remaining.** Stock-outs that exceed half of a response, or 8,192 items, still remove valid tiles (`tests/open_bugs/test_device_lacks_catalog_facts.py`). After fewer than 1,024 price changes, a repriced
item's tile is removed, as the reference says. The items of an older product page that have no tile yet are skipped after a sale.

**Tests.** `test_available_tiles_stay_without_prices_after_a_sale_that_no_list_holds` and the two tests after it in `tests/device/test_withdrawals.py`, `tests/device/test_personal_slates.py`,
`product-page.test.ts` and `personal-slates.test.ts`. Three tests required that a repriced tile is removed. They now require that it shows no old price, and that an unavailable one is removed.
