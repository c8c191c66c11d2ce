# An offline device showed an expired product

**Found by** reading, and confirmed in process.

**Symptom.** A device that had not synced since a product's `expiration_date` still showed it. In an outage, a tile outside the library also outlasted its expiration, because no later revision reported it.

**Cause.** No response had the date.

**Fix.** An offer's end travels with its price: in tables, beside rows and inline items, in moved offers, personal slates and product pages. A change of the date counts as a change of the price for the
library, but not for the list of withdrawals, unless the new date is within a day. Both SDKs mask expired rows when they rank, and leave the installed library unchanged, so that no download of an image shows when they did.

| Design | Result |
|---|---|
| A last entry of the price schedule | Rejected on paper. Released apps would show the item without a price, and a schedule may already be full |
| A column that travels with the availability | Rejected on paper. Slot lists and restocked blocks have no room for a value, so each would need a second form |
| A list of the near dates in each response | Rejected on paper. It costs every sync bytes, and misses a device that is offline for longer |
| **A column that travels with the price** | Chosen. Released apps ignore it. They refuse a further field of a personal slate, so there it poses as the schedule of an unused number |

A gateway of 0.5.0 sends no row when a date moves, which would leave a device with the earlier one. A device therefore ignores a date that its latest sync has outlived by a minute.

**Cost.** A catalog without dates has the same responses, and one test of a length for each inline item. An item with a date takes the table form of a price, also when only its stock changes.
A feed that moves every date each night thus resends every price: in one trial with 8,000 items, 12 KB over two syncs instead of 0.1 KB, and the first hid 6 of 32 blocks.
Upgraded catalogs and apps [get the dates once](bug-upgrade-lacks-expiration-dates.md).

**A related limit.** TypeScript refused a response with over 1,024 schedules or lists of SKU codes for its rows, which may have 3.5 MB. It now accepts 131,072, and decodes them in linear time.

**Test.** `tests/device/test_expirations.py`, and the vectors `identities`, `compact_syncs` and `personal_slates`.
