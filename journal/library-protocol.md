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
compressed alone. `python benchmarks/alternatives/display_chunks.py FILE` repeats the comparison on a catalog file.

Column-major text, which protocol 1 used, was 2 to 7 bytes worse than row-major with a dictionary. Filling the dictionary only
with items that it compressed badly gave 41.8 and 45.2 bytes, on another sample of 500.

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
