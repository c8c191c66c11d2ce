# Over 64 changes removed every tile outside the library

**Symptom.** A response listed at most 64 repriced or unavailable items. After more, a device could not tell which offers still held, and removed every tile whose item it lacked.
The reference shop changes 69 items a minute, so about half of its syncs did that.

**Fix.** `earlier_withdrawals` has the rest, up to 8,192 items, as a sorted Rice list. That is about 10 bits an item for 3,000 of 1M. It may take half of a response's free space.
Installed SDKs ignore the field. It still covers the whole region, so no request depends on a tile.

| Question | Choice | Rejected |
|---|---|---|
| Who gets it? | A device that synced in the last 6 minutes, since older tiles have expired. The continuation has the minute, for 12 bytes | Every device: one that returns after an hour would get 5 KB for nothing. A field of the request: gateways of 0.4.0 refuse unknown fields. The time at which a worker adopted a revision: a new worker does not know it |
| The encoding | One fragment for each revision that a device has | Slices of 4 bytes an item need no encoding, but only 1,000 fit. A list for each revision costs 6 bytes an item when changes come singly |
| A list that does not fit | Omitted, as before | A filter with false positives: for 50,000 of 1M items in 4 KB, at least 64% of the other tiles would go too |

Two more limits had the same effect. A device kept 1,024 items, and now keeps up to 16,384 of the last 6 minutes. A compaction kept 65 removals, and now keeps 8,192.
It also records the last revision that it dropped, because a gateway would otherwise take the 65 removals that 0.4.0 kept for all, and show a removed item.

**Tests.** `tests/device/test_withdrawals.py`, `test_tile_outside_the_library_stays_while_100_other_prices_change` and `product-page.test.ts`.

**Bytes.** With these lists, `benchmarks.download_bytes` gave 7.60 KiB a minute, against a target of 7.5. A request with `protocol_level` 2 now also gets the latest 64 items
in the Rice list, at about 16 bits each instead of 32. A kernel writes it from an order that is sorted once a revision, so it needs no fragment.
The figure is now 7.51, and 60% of the later syncs fit one datagram instead of 32%.
