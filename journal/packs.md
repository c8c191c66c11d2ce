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

The independent checker found slates with fewer than 300 usable items while emptied slots awaited their rows, so such a slate has a further group.

### Libraries that did not converge

A device deletes an emptied slot from all related slots, which saves about eight rows for each replaced item. At first a device got only the emptied slots of
its own blocks, so a partial library never learned of a removed relative in a missing block. The first fix sent such a device a related row, and moved that
row's position to the revision of the loss. That was wrong: the row now had one position for partial libraries and an earlier one for whole libraries. A device
whose packs were applied between the two skipped the row for good. The independent check showed this with seed 421. Seed 410 had the same symptom, but its history
was not examined.

| Fix | Cost |
|---|---|
| Send every device a row for each lost relative | About 1.1 KiB a minute, calculated |
| Give partial libraries a second row at the later position | Keeps two logs, and a fifth kind of position |
| **List the emptied slots of all blocks in the first chunk of offers** | Chosen. About a byte a slot, for partial libraries only. It deletes the second log, and the lost relatives in packs of details |

The earlier randomized test had one gateway, never changed a device's size limit, and had few related items. `tests/candidates/test_convergence.py` replaces it,
with the real writer, two replicas, imports, restores, overload and lost responses. Its first four versions also missed the bug, because a small backlog limit
made packs replace the rows. With a larger limit, one of six seeds failed. After the fix, 46 seeds passed.

A second randomized test compares cached slate groups with those of a new gateway. It found a bug that release 0.2.0 has too. A compaction drops the rows of removed
items, so a worker that adopted a removal and its compaction together saw no change, and kept sending the item inline. A compaction now discards the groups.

## Bytes

| Step | Five sessions a day | One a day |
|---|--:|--:|
| Plain syncs, with every server-side change below (`--plain`) | 13.6 | 37.2 |
| Compact syncs and packs, first version | 10.1 | 29.1 |
| Vectors of four levels: fills from 3.81 to 3.50, and the monthly refill from 0.40 to 0.22 | 9.6 | 27.8 |
| A stockout costs an item its slot only after a day; 300 more library items | 8.24 | 20.0 |
| Shorter items, offsets and models, with hashes coded in pairs of digits; 200 more library items | 7.56 | 18.4 |
| Without those pairs; restocked ranges; no early syncs for backlogs | 7.54 | 18.05 |
| [Related rows that change less often](related-items.md) | 7.40 | 17.8 |
| Slot lists that start at their chunk; lengths in the kind's byte | **7.31** | **17.1** |
| The same with a view log that is replaced weekly (`--view-log`) | 7.44 | 17.7 |
| The same without it, but with pages planned for weights that differ from the first by a standard deviation of 0.03 | 7.41 | 17.2 |
| Target | 7.5 | 18 |

The third row is calculated from its parts. So is 18.05: the run gave 17.4, because some daily visitors never got the pack of vectors. A device lost its turn if that
fell on a sync with hidden blocks. It now keeps the turn.

Each of these changes affects its own parts, so the runs also give their separate gains:

| Change | Size | Five sessions a day | One a day |
|---|---|--:|--:|
| Devices derive the buckets of ASCII names in packs | 4.4 bytes an item | 0.23 | 0.23 |
| Items in rows and slates: derived buckets, two-bit vectors and integer prices | 16 bytes an item | 0.20 | 0.85 |
| Unchanged weights are not sent again | 342 bytes a version | 0.12 | 0.12 |
| Score offsets in a Huffman code instead of a Rice list | From 180 bytes to 100 | 0.08 | 0.12 |
| Ranges of restocked blocks, if most stockouts have ended | | 0.04 | 0.20 |
| Slot lists start at their chunk. The first gap had been a unary run from slot 0 | From 4.6 KB a day to 2.5 | 0.05 | 0.50 |
| Short strings have their length in the kind's byte | 1 byte a row | 0.03 | 0.16 |

The Huffman code gains only while the model has learned little. With the perturbed weights it took 213 bytes, against 195 as a Rice list. Rounding the learned part
of a score to even numbers brings it to 177. At a standard deviation of 0.1, both take about 300.

These failed:

| Option | Result |
|---|---|
| Pairs of hexadecimal digits as symbols | 0.4 bytes an item, not the expected 1.3. Removed |
| Ending a hash before its file extension, a prefix for identifiers, and less code space for unseen characters | 1.25 bytes on the synthetic catalog, but 1.3 more on a real Shopify export. A library's size follows from its text, so shorter text only adds items |
| Copying related slots from a similar row of the pack | 0.1 to 0.4 of 14.4 bytes, or 0.9 in packs of 46 blocks. Predicting them from all earlier rows gave 0.4 to 0.9 |
| Other DEFLATE strategies | 0.15 bytes an item |

| Part | Measured | Prototype's floor |
|---|--:|--:|
| Fills of new installations | 3.34 | 2.86 |
| New items and images | 1.11 | 1.15 |
| Offers and priors | 1.01 | 1.09 |
| Slates; inline items | 0.53; 0.26 | 0.55; 0.29 |
| Transport and other fields, with 10% of devices on HTTPS | 0.50 | 0.24, without HTTPS and tickets |
| Related items' changes | 0.18 | 0.23 |
| Model, with training weights | 0.15 | 0.16 |
| Vectors | 0.23 | 0.42 |

A filled item takes 60.2 bytes: 35.2 of display fields, 14.4 of related slots, 5.9 of vector, 2.6 of item number, and 2.1 of price and priors.
Eight related slots on every row cost 0.8 of the fills, and they are nearly uniform among 22,000, which is 14.4 bits each.

The largest avoidable cost was not an encoding. Two thirds of the hourly swaps evicted an item that was out of stock for an hour or two,
and admitted it again later, with the related slots of its neighbours. Details fell from 2.9 to 1.6.

An image change is sent as the end of the coded display, about 27 bytes, instead of a whole row. The index records for that how long a
prefix has been unchanged.

## Datagrams and syncs

A session takes 13.2 response datagrams for 4.7 syncs, down from 15.4. Its first sync carries the changes since the last session, with a median of 8,750 bytes, so
one datagram for each request is not a reachable floor. The session's payload alone fills about 11.

A later sync has a median of 897 bytes, and 78% fit one datagram, up from 57%. The prototype reached 96%, which is missed. Of the later syncs, 15% carry a new version,
whose training weights alone take 342 bytes, and most of the other 7% probably carry the rest of a night's details. Withholding a version until the next session would
save at most 0.55 datagrams a session. It was not built, because devices would train on older weights, and adoption would no longer be bounded by the sync interval.

Three changes apply to a release. They are calculated, and were not measured apart:

| Change | Gain for 3M devices |
|---|---|
| A worker shortened up to 50 intervals a second for backlogs, and listed 5 packs out of turn. Both now share a limit of 1 | Up to 5,400 requests a second on 100 workers. A daily visitor has 5.9 syncs a session instead of 6.8 |
| The sync that changes the space has the vectors of 2 blocks, and the next one those of 2 more | About 5 datagrams instead of 7 in the busiest minute, for one more in total |
| Pack keys are built only for a device whose turn it is | Under 2% of a worker during a refill |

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

On a running node with plain clients, the worker then used 12% to 14% of a core and 282 MiB, against 19% and 1,027 MiB in release 0.2.0 and 2% with one region.
Each region still searched for its changed slots and counted them. It now takes both from the default region, unless one of its own rows is involved.
In one process, that and cheaper slate groups took a region's revision from 2.1 ms to 0.7. A first version shared only with regions that had synced at the previous
revision, and left the node at 11% to 13%, because many regions skip one. With a shared step for each starting revision, the worker uses 6.9%.

With four experiments of eight arms and 28 campaigns on single arms,
a sync cost 4 times as much as without rules, and now costs the same: campaigns follow the catalog once for each region. The promoted
items' changes are still encoded for each combination of campaigns.

## Related groups

With orders that follow Zipf's law, many syncs need a group of related items that is not cached. A miss made dozens of NumPy calls on arrays of one to eight
elements, and exhausted the encoding budget. A busy worker therefore omitted such groups, so that its slates were worse than an idle one's.

A miss now reads single rows by bisecting buffers, and no group is omitted. These are single runs at 1M items, with a load average near 30:

| CPU µs for a miss | Before | After |
|---|--:|--:|
| Compact, with all items in the library | 99 | 26 |
| Compact, with two inline items | 286 | 93 |
| The same if another group has encoded those items | 292 | 30 |
| Plain, with all items in the library; with two inline items | 153; 300 | 81; 218 |

Starting zlib with its default memory took 51 µs, and a small window takes 5, which explains part of the plain gain. Misses also became rarer: every change of the plan
used to discard all groups, and now discards only those with a moved item.

`python -m benchmarks.compact_syncs --items 100000` starts with cold caches and omits nothing in either version. In three alternating runs at a load average of 40 to 80,
a returning device's answer went from 122, 158 and 143 µs to 61, 71 and 60. In mid-session it went from 102, 134 and 112 to 44, 54 and 45.

Deriving buckets has a cost: a gateway decodes each item's names once, to see whether they are ASCII. A pack of 12 blocks first takes 42 ms instead of 27, and later 20.
