# Compact syncs and packs

A datagram response holds at most 11,485 bytes, but a returning device's overlay had a median of 18 KB, a daily visitor's 92 KB, and one
library block 17 KB. Every such sync fell back to HTTPS, whose connection costs a gateway as much as ten syncs. An overlay was also all or
nothing, so a device on a slow link never completed one.

Byte figures are KiB per scrolling minute on the wire, from `python -m benchmarks.download_bytes`: 1M synthetic items, 7 days, one seed.
CPU times are from a 32-core host with a load average of 60 to 80, so they only compare alternatives.

## How gateways agree on a pack

A sync lists a digest, and any other gateway must then serve those bytes, although workers adopt different revisions.

| Option | Why not, or why |
|---|---|
| Encode from the current revision | Some price in each pack changes every minute or two, so workers seldom agree |
| Leave prices out of packs | Descriptions still change about every 15 minutes a pack, and all the time in a burst |
| A job writes packs to the store | 1.5 MB for each region and checkpoint, with a new head format, garbage collection and backups |
| **Encode from a prefix of the segment chain** | Chosen. Every gateway already holds the same older segments, so it needs no write and no coordination |

Only the last was built. The randomized test showed that a revision can span two segments, so a prefix may not end
between them. A first version also took any segment with both a plan change and new pages for a new plan. Merges produce those all the
time, so the checkpoint moved far more often than intended.

## The cursor

The first plan had devices install a pack when it arrived, and hide it until a sync. That needs a revision for each block in three clients
and two checkers. Instead a device only downloads, and the next response says to apply the packs, followed by the offers since then.
All bookkeeping is in one opaque field that the gateway defines.

Offers are states, so they reuse the rounded, cached overlays of plain syncs, cut into chunks of 512 rows. Details cannot be rounded
cheaply, because they must be cut at any byte limit. They are byte-aligned rows in revision order, and a response is one slice.
Emptying a reassigned slot is not idempotent under rounding, so an overlay that empties one moves the details' position back.

The independent checker found a rule that the randomized test had missed: a device without a removed item's block never learned to delete
it from related slots. Partial libraries now get those rows. It also found slates with fewer than 300 usable items while emptied slots
awaited their rows, so such a slate now has a further group.

## Bytes

| Step | Five sessions a day | One a day |
|---|--:|--:|
| Plain syncs, with every server-side change below (`--plain`) | 13.6 | 37.2 |
| Compact syncs and packs, first version | 10.1 | 29.1 |
| Vectors of four levels: fills from 3.81 to 3.50, and the monthly refill from 0.40 to 0.22 | 9.6 | 27.8 |
| A stockout costs an item its slot only after a day; 300 more library items | 8.24 | 20.0 |
| The same with a view log that is replaced weekly (`--view-log`) | 8.55 | 21.9 |
| Target | 7.5 | 18 |

The third row is calculated from its parts. Both targets are missed. A session's later syncs have a median of 1,060 bytes, and 57% fit
one datagram. The others carry a new version, which the benchmark publishes every 300 s, or details that the first sync could not hold.

| Part | Measured | Prototype's floor |
|---|--:|--:|
| Fills of new installations | 3.57 | 2.86 |
| New items and images | 1.29 | 1.15 |
| Offers and priors | 1.11 | 1.09 |
| Slates; inline items | 0.61; 0.34 | 0.55; 0.29 |
| Transport and other fields, with 10% of devices on HTTPS | 0.55 | 0.24, without HTTPS and tickets |
| Related items' changes | 0.28 | 0.23 |
| Model, with training weights | 0.27 | 0.16 |
| Vectors | 0.23 | 0.42 |

A filled item takes 64.7 bytes: 35.3 of display fields, 14.4 of related slots, 7.0 of item number and buckets, 5.9 of vector, and 2.1 of
price and priors. Eight related slots on every row cost 0.8 of the fills, and they are nearly uniform among 22,000, which is 14.4 bits each.
What remains to try: deriving the buckets on the device (about 0.23, but both SDKs must then fold case exactly like the server), coding
image hashes in 16 bytes instead of 18.9 (0.2), and omitting unchanged weights (0.1).

The largest avoidable cost was not an encoding. Two thirds of the hourly swaps evicted an item that was out of stock for an hour or two,
and admitted it again later, with the related slots of its neighbours. Details fell from 2.9 to 1.6.

An image change is sent as the end of the coded display, about 27 bytes, instead of a whole row. The index records for that how long a
prefix has been unchanged. Deleting a removed relative on the device, instead of resending about eight rows, is free.

## The refill of vectors

Sending the encoder would need bit-exact arithmetic and Unicode handling in both SDKs. Differences from the previous space need aligned
encoders. Neither was built, because rounding to four levels halves the refill, from 266 to 131 KB, in the existing format. On
`online_retail` validation sessions the hit rate is 33.44% either way, and 32.92% while only the first 1,024 slots have vectors.

Each device fetches all vectors on one connection, at one of 18 syncs. Spreading them evenly over the syncs would move the same bytes in
seven more datagrams each.

## Regions and arms

| 256 regions that differ in one price; 1,200 changes in each revision | CPU ms for each region and revision | Memory |
|---|--:|--:|
| Each region follows the catalog by itself | 5.5 | 918 MiB |
| Regions share the plan, the pages and the unchanged rows of revisions | 3.9 | 112 MiB |
| They also share each overlay that none of their own prices affects | 1.4 | 89 MiB |

On a running node with plain clients, the worker then uses 12% to 14% of a core and 282 MiB, against 19% and 1,027 MiB in release 0.2.0
and 2% with one region. Each region still counts its own changes. With four experiments of eight arms and 28 campaigns on single arms,
a sync cost 4 times as much as without rules, and now costs the same: campaigns follow the catalog once for each region. The promoted
items' changes are still encoded for each combination of campaigns.

## Related groups

On a fleet with Zipf orders, cache misses for ordered items' related groups exhausted the encoding budget, which also made offers
coarser. They now use only its upper half, and the cache holds 60,000. A miss still costs hundreds of microseconds, so a busy worker
omits the group of a rarely ordered item.
