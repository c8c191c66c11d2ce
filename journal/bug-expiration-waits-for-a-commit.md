# An expiration waited for a lost node, or for the store

**Found by** an independent test of the gateway.

**Symptom.** After one of three nodes was killed, new syncs offered an expired item for 8 to 17 s. In an outage, they offered it until the end.

**Cause.** Only the holder of the maintenance lease applied dates, by a commit.

**Fix.** 0.8 s after a date, a worker adds the expired offers to its view as rows of later revisions, and lookups do so at once. Responses still name the head's revision, so each repeats those rows until a commit replaces them.
A new table has each region's end of an offer. Without it, as in a catalog of 0.5.0, the next date serves for items without regional offers or variants. A change of the date rewrites the item's availability, so a device that hid it gets it back.

| Rejected on paper | Reason |
|---|---|
| Tell devices the next revision | The real one may have other rows, which they would skip |
| Send the dates to devices | Released apps would ignore them |
| A shorter lease | It does nothing in an outage |

**Cost.** A worker scans the dates once a second. If it has added rows, it discards its encoded libraries at the next head. Neither was measured. A changed date resends that item's availability.
Devices [now get the dates too](bug-offline-device-shows-expired-product.md), which covers the tiles outside the library.

**Tests.** `tests/candidates/test_expired_offers.py`.
