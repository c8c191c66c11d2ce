# Leads about devices

Model-run tests and reviews of the SDKs left these suspicions.

| Lead | Result |
|---|---|
| A corrupt slate record makes `wait_for_slate` false offline | It no longer reproduces: the call returns true, and the library gives tiles |
| `reset()` then keeps the campaigns | It no longer reproduces: the rules are erased with or without a slate |
| A clock correction offline, or a response handled after a sleep, shifts sales | [Fixed as far as a device can tell](bug-device-clock-shifts-sales.md) |
| `refresh_tile` keeps a withdrawn campaign's label | [Fixed](bug-displayed-tiles-outdated.md) |
| Training has no time limit with the app's own I/O | [Fixed](bug-training-time-with-own-io.md) |
| A refused UDP port delays syncs | [Fixed](bug-refused-udp-port.md) |
| `setConsent(false)` resolves although its commit failed | [Fixed](bug-closed-device-commits.md) |
| `computeChecksum` misses zeroed runs | [Fixed](bug-checksum-misses-zeroed-runs.md) |
| Preview packs have no digest check | [Fixed](bug-preview-pack-digest.md) |
| Two tabs that save at once lose events | [Fixed](bug-tabs-overwrite-history.md) |
| TypeScript's library takes 4.8 MB, and the manual says 4.2 | No bug: 4.2 MB is Python's limit. TypeScript also stores its indexes, and its manual says 4.8 |
| Six of 5,342 dwells gave 2 of 12 tiles instead of 3 | Not reproduced since [the reservation's fix](bug-boosts-override-dwell.md) |
| The app's own I/O ignores the metered budget | [Fixed](bug-own-io-ignores-metered-budget.md) |
| `recordView` does not normalize a category | [Fixed](bug-view-category-not-normalized.md) |
| A tab of 0.3.0 queues a second comparison | [Fixed](bug-older-tab-misreads-storage.md). The test checks the stored record, without such a tab |
| Merging two tabs' histories breaks campaigns' daily caps | [Fixed](bug-tabs-lose-impressions.md) |
| Two processes share a directory after its deletion | [Fixed](bug-file-lost-while-app-runs.md) |
| `refreshTile` keeps a displayed tile after `hideItem` or `recordOrder` | Not changed: both calls apply to later tiles, and `TileList.hideItem` also removes a displayed one |
| `refresh_tile` keeps the label of an item that the device no longer holds | [Fixed](bug-displayed-tiles-outdated.md) |
| Photos of 300 KB take 8.4 MB of a 2 MB budget | [Fixed](bug-first-photos-exceed-budget.md) |
| Two tabs train on the same event | [Fixed](bug-tabs-train-twice.md) |
| A reloaded product page gets none of its related items first | [Reproduced and fixed](bug-reloaded-product-page.md) |
| After 30% of the sales ranks changed, a TypeScript device fell from 7,195 tiles to 725 | Not reproduced in two such changes of 24,000 items. Full libraries fell from 8,158 tiles to about 7,100, and had recovered two syncs later |

The trial of dwells ran the Python SDK on a virtual clock, with 3,000 generated items, random restarts and syncs, and requests for 1 to 12
tiles. All 7,994 dwells gave at least 3 of 12 tiles, including 2,433 after which every tile was skipped.
