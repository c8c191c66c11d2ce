# The wire format of the item library

## Problem

Protocol 1 sent 300 whole items a minute and kept 900. On a real log the next-viewed item was on the device 5% of the time,
and a daily user had already downloaded most of what it was sent. The device has to keep tens of thousands of items, at
10 KiB per scrolling minute.

## The byte budget, computed first

A daily user scrolls 20.8 minutes, so the budget is 208 KiB a day. One session in 100 starts a new installation, so each
byte of a full library costs 1/417 byte per scrolling minute. A 4 MB library would use the whole budget by itself. We gave
5.3 KiB a minute to fills (2.4 MB), 2.3 KiB to overlays and 2.2 KiB to the rest. That leaves room for about ten inline items
in a slate, where protocol 1 had up to 176 personal, new and exploratory ones.

## Immutable blocks or mutable slots

The first design had immutable, content-addressed blocks, with overlays for price and stock. It was rejected by arithmetic,
not built. A changed title, image or rating either hides its item until the block is replaced, or costs a block: 15 KB for a
60-byte change. Such changes to 1% of a library a day touch 92% of its blocks of 256 items.

Slots are mutable instead, and every table row is a state. A changed item costs one row, any superset of an overlay is
right, and a device of any age can be answered. A block is only the unit of filling. The price is that a CDN cannot serve
blocks by digest, which would have cost a request per sync anyway.

## Compressing display text

Bytes per item, on 768 held-out items. The Myntra titles and categories are real, and its image and product URLs were
generated from them. The Shopify store's product URLs were generated from its handles.

| Items compressed together | Myntra, no dictionary | 8 KB | 32 KB | Shopify, no dictionary | 8 KB | 32 KB |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 128.5 | 49.3 | 43.8 | 161.2 | 57.3 | 46.7 |
| 4, sorted by category | 64.5 | 44.8 | 41.5 | 80.6 | 51.1 | 43.7 |
| 16, in demand order | 55.4 | 42.1 | 38.2 | 64.8 | 48.4 | 41.6 |
| 16, sorted | 45.7 | 38.3 | 36.3 | 56.3 | 44.3 | 39.4 |
| 256, sorted | 37.4 | 35.7 | 35.2 | 41.8 | 39.7 | 38.4 |

We guessed about 100 bytes for an item compressed alone, and planned chunks of 16. The guess was wrong: with a 32 KB
dictionary it costs 5 to 6 bytes more than such a chunk, about a tenth of a fill. In return a tile inflates 200 bytes instead
of 3 KB, a device replaces one item without compressing anything, and a gateway builds a table by concatenation. Items are
compressed alone. `python -m benchmarks.alternatives.display_coding FILE` repeats the comparison on a catalog file.

Column-major text, which protocol 1 used, was 2 to 7 bytes worse than row-major with a dictionary. Filling the dictionary only
with items that it compressed badly gave 41.8 and 45.2 bytes, on another sample of 500.

## Prefix codes instead of DEFLATE

With DEFLATE, no library size met both the download and the category target. Text was 59 of a row's 83 bytes, and whole rows were
three quarters of the download. The synthetic items have about 12 bytes of entropy. DEFLATE of one short line uses its fixed code,
so it pays about 3 bytes for every match and 8 bits for every digit of a hash.

Bytes per held-out item. **References** replace an item's own identifier, brand and title slug where another field repeats them.

| Coding | Synthetic | Shopify, 747 items to fit | Myntra, no URLs | REES46, no titles |
|---|--:|--:|--:|--:|
| Plain | 257.8 | 174.7 | 71.3 | 27.2 |
| DEFLATE with a 32 KB dictionary | 58.8 | 40.5 | 19.5 | 11.6 |
| The same with references | 41.5 | 40.0 | 19.4 | 10.9 |
| Zstandard 19 with a trained 32 KB dictionary and references, without its 9 header bytes | 42.3 | 39.9 | 22.0 | 15.1 |
| A Huffman code of words and characters for each field, with references | 33.2 | 47.4 | 15.5 | 7.8 |
| With 32 phrases a field | 21.4 | 34.8 | 13.1 | 7.2 |
| **With 64** | 21.4 | 33.9 | 12.9 | 7.1 |
| With 256 | 23.0 | 33.9 | 12.1 | 6.7 |

We expected Zstandard's trained tables to win, and would have preferred a library. The synthetic catalog flatters the codes,
because its URLs follow from its other fields: real catalogs gain 16% to 39%, not 64%. A real image URL with a date and a version
number still costs 19 bytes. The dictionary also shrank from 32 KB to between 5 and 13 KB.

The cost is decoding in Python: 7 to 15 µs an item instead of 4 to 5, on busy cores. An item whose codes would be longer than its
text stays plain, so text that is unlike the sample never grows. The first encoder was worse than DEFLATE on every catalog,
because it took single letters for phrases.

Three other ideas were measured or estimated, and dropped:

| Idea | Result |
|---|---|
| No vector for an item without a title | REES46's validation hit rate is 0.1974 with random vectors and 0.1973 without. It would save 12 bytes, but such a catalog already fills nearly all 65,280 slots |
| Deriving the category and brand buckets on the device | An estimated 4.5 of 45 bytes, for a second implementation of Unicode case folding that must agree exactly |
| Sending a changed image without its vector | An estimated 0.4 KiB a minute, for a further kind of row in both SDKs |

## Protocol Buffers

A sync request has 177 bytes, against 183 in MessagePack. Decoding it into a validated record takes 3.4 µs against 1.0 µs,
on a busy machine. A sync costs over 100 µs in all, so that was accepted for a schema that other languages can compile. Fields
can be encoded apart and concatenated, which lets a gateway cache most of a response. The compiled schema is loaded as data,
because generated Python code refuses a protobuf package older than its generator.

## One slate instead of three

Protocol 1 broadcast every catalog change, because any item could be in a pool. At 200 changes a second that is 12,000 a
sync. A device now keeps only its latest slate, so inline items are never older than the last sync, and overlays cover the
library alone.

## Uploads stay separate requests

A prototype gained 1.17x by sending an upload inside a sync, at one upload a session. The privacy budget allows two uploads
in five sessions, and 30% go in the background, so they are about 7% of requests. An acknowledgment takes up to 0.65 s, which
a slate cannot wait for. Returning the receipt in a later sync needs state for each device, shared by a node's workers. It
was not built.
