# Storing and serving the item library

Figures are from a shared 32-core AMD EPYC VM at a load average of 12 to 40, so times vary by a factor of two.
`benchmarks/catalog.py` and `benchmarks/catalog_changes.py` repeat most of them.

## Problem

Release 0.1.0 stored the catalog as encoded slate groups. One new price rewrote a group and its pages in every feature
space, in a commit of its own under a lease, which allowed 14 changes a second. Its change log held 4 KB, and a device
that was further behind lost its items. A library needs 200 changes a second, and an answer for a device of any age.

## The stored form

| Option | Verdict |
|---|---|
| Encoded blocks and overlays, written by the writer | Not built: one copy for each region and space, and the store would depend on the wire format again |
| A snapshot and a change log | Not built: a log has an oldest entry, and so a maximum device age |
| One record for each item, with a revision for each field | Not built: at an estimated 3 µs a row, the overlay of a sale takes 100 ms |
| **Columnar tables, one for each kind of change, whose rows carry their revision** | Chosen. An overlay is a query for rows above a revision |

Plans, pages, vectors and the dictionary are tables too, so one merge serves all. A re-encoding appends 17 MiB for a
million items instead of 81 MiB, and an import of any size is one delta. The first import became slower, 55 s instead of
27 s, of which about 21 s is compressing each item's text alone. The store holds 237 MiB instead of 130 MiB, although
the synthetic items also gained URLs. A large import uploads its index under the commit lease, which delays changes.

With 100,000 items and 256 regions that each have their own stock, the store holds 39 MiB instead of 13 MiB, and planning
takes 4.4 s instead of 0.06 s. Planning therefore runs outside the commit unless it is small beside the change.

## Commits

A delta of up to 2 KB is stored in the head, and a small change first tries without the lease. A lone change is then
usually one write of 2.9 KB, merges included. In batches of 25, a change costs 440 bytes.

The first batching rule waited a fixed 0.1 s whenever requests were queued. It took 198 requests a second in open loop,
but limits eight sequential clients to 80 by arithmetic. Keeping a batch open only while requests kept arriving gave them 79
to 102, and an open-loop p50 of 0.2 s. No delay at all gave 149 to 161 and 0.06 s, for 22 to 35 commits a second instead of
7, and was chosen: the delay had guarded against a write volume that inline deltas had already removed. At 3,000
requests a second the listener reset connections before the queue's limit was reached; the limit moved in front of the
first store read, and the listen backlog grew.

## Caching at 200 changes a second

A cache keyed by revision would be empty after every adoption. But rows are states, so an old frame followed by the
overlay since its revision is still right. Blocks and overlays are therefore never invalidated. A cursor is rounded down by
less than an eighth of its age, and an overlay is encoded again once it lags by an eighth of its span. Fixed power-of-two
intervals would never need encoding again, but a sync would carry about six of them, at 100 bytes each; they were not built.

| Change | Before | After |
|---|--:|--:|
| A directory over the order keys, and memoized updates for full libraries (measured together, 300,000 items) | 15 µs | 8 µs |
| Plans and large scans moved to a thread, and a yield after each cold block (together): longest stall | 22 to 52 ms | 9 to 20 ms |

The 8 µs holds only back to back. With a pause after every second sync the same code takes 40 µs or more; cold CPU
caches and the timer's own system call are the likely causes, and were not separated. A region's first sync still stalls for 30 to 45 ms.

## Bytes

Every device downloads each changed row of its library, so derived values need hysteresis. Popularity is rewritten when the
rank has changed twofold, and derived related items when half of them differ. Slots are reassigned at 12 an hour. That rate
alone would have admitted a new season's best sellers over weeks, so the top 512 bypass it. These thresholds come from the
byte budget, not from a real shop's daily files.

Protocol 1 sent up to 64 items from the style cluster of each order. At 80 bytes an inline item that is over the budget, so
an order now brings references to its category's library items and its related items, two of them inline at most.

## A catalog without sales data

Without ranks and orders, a hash chose the library. These are the shares of taps that the first 20,480 of REES46's 68,569 items
draw, in the part of the log that precedes its test sessions:

| Order | Share |
|---|--:|
| Random | 0.30 |
| Items with a category, a brand and a price first | 0.43 |
| Largest brands; largest categories | 0.52; 0.53 |
| Most expensive; cheapest | 0.48; 0.16 |
| Lowest identifiers; highest | 0.57; 0.17 |

We had guessed that the newest items would be the best choice; by identifier they are nearly the worst. Price and identifier
were rejected, because they only find this shop's smartphones. Brand size and complete records have a reason to hold elsewhere.
This catalog lists only items that occur in the log, which inflates the brands that sell, so other shops will gain less.
Hit rates on 8,000 validation targets, without purchases, with one model and one seed:

| Library | 4,096 items | 20,480 items |
|---|--:|--:|
| Hash | 0.035 | 0.096 |
| Strictly by brand size and completeness | 0.053 | 0.119 |
| Sampled in proportion to brand size | 0.058 | 0.121 |
| Sampled by its square root | 0.054 | 0.121 |
| **By the square root of at most 1,024** | 0.050 | 0.117 |

The mildest form was chosen, so that one brand such as "Generic" cannot take a library. Review counts and units sold are better
evidence where a file has them, but no public log with either was available, so their scales are unmeasured.

## The first import

CPU microseconds for each of 150,000 synthetic items, on cores whose speed varied by a fifth. Every step left the index byte for
byte the same. Prefix codes had already replaced DEFLATE, which took 22 to 25 for the text alone.

| Step | Before | After |
|---|--:|--:|
| One shared availability row for an item without regions | 2.7 | 0.4 |
| Cached price buckets | 2.5 | 1.4 |
| No regular expression for numeric identifiers, in numbering | 1.0 | 0.4 |
| Vectors: a cache of each word's tokens | 6.0 | 4.6 |
| Vectors: cached columns, and one set difference in NumPy for a batch | 4.6 | 2.3 |
| Descriptions: one tokenizer call for a column's distinct texts, instead of one cached call for each field | 19.4 | 13.6 |

A million items then took 35 CPU seconds instead of 49. Side by side on two busier cores, it took 40 and release 0.1.0 took 29. What remains is flat: compressing the stored items and tokenizing their
text are a tenth each. Worker processes could divide the rest, but an import shares its machine with gateways; they were not built.

## Partial writes

An upsert is a merge patch. That was not enough: a stock file removed a sold-out item, and the next one added it again with
no title and no regions. Out-of-stock items now stay stored. Tombstones would have stopped the same for removed items,
but not for drafts that were never imported, so a new item must have a title, category or image.
