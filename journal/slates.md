# How a slate is assembled

This entry describes release 0.1.0, which has the benchmarks that it names. [library-server.md](library-server.md) has the current design.

A gateway core has to answer about 800 syncs a second with TLS handshakes and about 2,000 without, and every
slate holds 300 distinct items with their display fields in at most 20 KB. The prototypes put a
nearest-neighbour search at 414 µs a request and joined pre-encoded blocks at 37 µs, but had not measured the
feed that either gives. All figures are from a 32-core AMD EPYC VM: times with nothing but these benchmarks running, quality
from `benchmarks/feed/`.

## Roofline

A slate needs 17 KB copied once (about 1 µs from cache), and for an average device 2 index lookups and 4 group
lookups with 2 or 3 cache misses each (about 1.5 µs at 100 ns). The rest is the interpreter at about 30 ns a
bytecode. `build_slate` takes 10 µs, of which 2.5 µs is the path of a device without orders. A TLS handshake costs
about 50 times as much, so I stopped there.

## Selection

`python -m benchmarks.alternatives.candidate_selection --versions 0 --users 150`, 1M items, 100 categories,
initial model, range of 3 seeds. The time is for choosing the items alone; a per-request method must then
also encode them (next section).

| Method | µs (one seed, idle machine) | `feed_lift` | `intent_coverage` | Lift of server order |
|---|--:|--:|--:|--:|
| One Faiss IVF query from the orders (the peer in `make bench`) | 201 | 0.83 to 0.91 | 0.12 | 0.63 to 0.71 |
| Faiss for 64 items, best sellers for the rest | 181 | 2.04 to 2.13 | 0.90 to 0.94 | 0.91 to 0.95 |
| A pool of 600 to 900 items scored against the orders, in numpy | 199 | 2.23 to 2.32 | 0.87 to 0.91 | 1.16 to 1.21 |
| **Pre-encoded pages and groups**, encoding included | 10 | 2.08 to 2.19 | 0.94 to 0.97 | 1.01 to 1.17 |

A plain nearest-neighbour slate is worse than the popularity order: it holds one or two categories, the same ones
at every refresh, and the device has nothing else to turn to. The scored pool has 6 to 8% more lift than pages,
probably because it also raises the best sellers of the ordered categories, which a shared page cannot. It has less
coverage, and with per-request compression it costs over 100 times as much. Its scoring was not tuned or compiled;
the prototypes suggest about 56 µs in numba, which would not change the cost of compression.

## Encoding

`python -m benchmarks.alternatives.slate_encodings shopify_fashion.csv`: 300 items of a real shop, with its
titles and image URLs. Rows are encoded in advance where that is possible.

| Encoding | Mean bytes | µs a request |
|---|--:|--:|
| JSON | 127,280 | 23 |
| JSON, Zstandard 3 | 26,169 | 455 |
| JSON, Brotli 5 | 23,907 | 2,628 |
| MessagePack | 62,810 | 22 |
| MessagePack, Zstandard 3 | 20,987 | 283 |
| MessagePack, DEFLATE 6 | 20,166 | 1,403 |
| MessagePack, Brotli 5 | 19,335 | 1,439 |
| Each item compressed alone, with a trained 16 KB dictionary that is not counted | 25,290 | 20 |
| Pre-encoded groups of 2 / 4 / 10 / 20 items of one category | 40,490 / 29,108 / 21,298 / 18,368 | 1 to 3 |
| **Pages and groups, selection included** | **17,476** | 15 |

(Measured before the item record gained its 24th byte, which costs 125 bytes a slate.)

No per-request method fits in 20 KB for less than 1,400 µs, so compression has to happen in advance, and that
decides the selection too.

## The first plan failed on bytes

The plan was about 75 groups of 4 related items, to cover many categories. Small groups cannot pay for a
Huffman table or repeat a URL prefix: 29 KB. Groups of 20 fit, but then a slate has 15 categories. The way out
was to stop equating a group with a category. The shared part of a slate is a *page*: one large group of mixed
categories, planned in advance. Only the personal part uses groups of one category. Each item then needed a
score byte of its own, since a group score could no longer order a slate.

Bytes for each item of a large group of the real shop, each step on top of the one before:

| Step | Display fields | Record and score |
|---|--:|--:|
| Column-major DEFLATE, 255 items | 42.1 | 24 |
| Titles transformed to look like the shop's handles (`Rain Jacket` to `rain-jacket`) | 37.7 | 24 |
| A separate DEFLATE block for prices and URLs | 36.4 | 24 |
| Preset dictionary of two items | 35.8 | 24 |
| Records as compressed byte planes | 35.8 | 16.5 |

- Before the last step the largest slates had 20,058 bytes without the model or catalog changes.
- Wrong guesses: putting each identifier next to its title, and sorting by URL or by brand first, gained nothing
  or lost up to 1.5 bytes. The dictionary travels with every slate and saves about what it costs (375 bytes).
  A 4 KB one saved 2 bytes an item on large groups, and cost 15.
- A page was first split into groups of 172, 64, 32, 16, 8 and 8 items, so that personal groups could displace
  any amount of it. It now stores its prefix at three lengths, which costs 2.3 times the storage of a page and
  saves about 200 bytes on the real shop's largest slate, much less than the 700 to 900 that I had estimated.
- What remains is mostly entropy: 16 bytes of each item are the digits and hashes in its image URL, and 11 are
  its vector.

## No duplicates without looking at items

Every item is in one group, and pages hold copies. A page records the set of groups that it drew from, so one
set lookup tells whether a personal group would repeat an item; if so, the device gets a group further down the
same cluster. The alternative, partitioning items between pages and groups, would have made planning a page a
rewrite of the index.

## Hot path

| Change | µs a slate, 1M items (median of 36 timings, in three alternating runs) |
|---|--:|
| First version | 12.5 |
| Each page caches its choice of groups; one index lookup for each order, not for each group | 10.6 |

Orders are looked up through a directory on the key's top bits and a bisection of about 4 keys, not a bisection
of the whole table. That keeps the cost at 10M items equal to that at 1M (10.7 µs).
