# The library on the device

## Problem

A device has to keep up to 65,280 items in 5 MB, take scattered price changes every minute with small writes, show a tile
100 ms after a start, and reorder within 1 ms. All times here are from a shared machine whose speed varied by a factor of 2.

## Stored form

| Option | Bytes written for one changed price | Result |
|---|--:|---|
| One record for each block | about 20,000 | Rejected by arithmetic. |
| A log of changed rows, compacted at 256 KB | about 1,200 | Not built. A start replays the log, one corrupt entry affects every block, and compaction needs 4 MB free. |
| Three records for each block: items, vectors and offers | about 1,000 | Chosen. A sync with 1,000 catalog changes wrote 204 KB, and one with 10 wrote 33 KB, half of which is the behaviour record. |

Changed records are found by comparing columns, so an overlay that repeats known values writes nothing. Each record first
had a frame as well as its checksum in the state record; the frames cost 10 ms of a 75 ms start, and were removed. A limit
of 4.4 MB of records gave a SQLite file of 5.02 MB, so the default is 4.2 MB.

## Event to new order

Texts were first a MessagePack array for each block, decoded whole to read one entry. A table of lengths took two tiles
from 96 to 60 µs. The stages of one event, in µs, with a full history and no sync in between:

| Stage | Median | Mean in the slowest 2% of events |
|---|--:|--:|
| Retrieval | 81 | 266 |
| Features and scores | 191 | 357 |
| Selection | 27 | 52 |
| Two tiles | 60 | 112 |
| Everything | 457 | 925 |

That run's p99 was 0.9 ms. The arithmetic is under 1 MFLOP, an estimated 25 µs; the rest is the overhead of small NumPy calls.
`benchmarks.device` also syncs and caches images, and missed the target with a p99 of 1.6 to 3.6 ms while other work kept most
cores busy. In one such run the medians of equal sessions ranged from 0.48 to 0.99 ms. The first event after a sync takes 1.7 ms.

## Repeats

A list of the previous session's items would need 12 KB for 3,000 tiles, and would overflow. A bitmap of 8 KB has no limit,
and wrongly avoids 0.5% of items after 300 tiles. The first rule avoided those tiles without exception, and let short sessions
add to the bitmap without bound. After a dwell on a category of about a dozen items, only 35 of 40 devices then showed three
more. With a bound of 400 tiles, and the four permitted repeats given to the dwell's category, 120 of 120 did. The two
changes were not measured apart.

## Images

A tile that loads its image on display tells the image host what the device chose, so `has_anonymous_path` is off. A
budget that is debited only by the app's reports does not hold for an app that reports nothing, such as one written for
0.1.0. Listing a URL therefore reserves `max_image_bytes`, and the report refunds the rest. The SDK does not store which
images are cached: 6,000 URLs are 500 KB, and an operating system may empty the app's cache at any time.

## Hostile responses

Identifier codes need each item's display fields at install. A 1.8 MB response whose identifiers inflated to 8 KB took 37 s.
With identifiers limited to 255 characters, it takes 1.9 s. The protocol's maximum of 524,288 rows takes 3 to 4 s, and the
process peaked at 276 MB.
