# Confirming a code without decoding the library

## Problem

A device finds products, SKUs, terms and categories by hashes, because decoding 22,000 items takes 0.3 s in Python and seconds in Hermes. Independent tests found
collisions in plain catalogs, and each call resolved names in its own way. A fix must also keep every call's time bounded: a hostile server that can make one
name or filter slow learns from a delayed request that the shopper used it.

## Names

`products.py` and `products.ts` resolve every name. They also know the last 128 tiles that were tapped or lay outside the library, but take only their identity.
Their features could come from before a grant of consent, and would then enter an upload.

| Question | Choice | Rejected on paper |
|---|---|---|
| Python: many rows with one identifier code | `hash(item_id)` of those rows, at each install. No server knows its key | Decoding all of them in the call: 0.1 s that a server can cause. A stored column: every catalog would pay for it |
| TypeScript: one CRC-32 for two identifiers | A second hash of 16 bits in each row and key | Decoding the rows of up to 528 excluded names after each install. Mixing both hashes into 32 bits, which only changes the pairs that collide |
| Where TypeScript stores the keys' second hashes | In the last 580 bytes of the saved page, with a checksum of the lists | A longer record: a tab of 0.5.0 would throw when it saves. Without the checksum, that tab's changes would misalign them |
| `'10003` before its product arrives | One key, with the SKU's code and the second hash of the name as given | Two keys: an order would take two of the 16 places |

The saved page of TypeScript shrinks from 4,096 to 3,516 bytes. A key of 0.5.0 has no second hash, and matches by its code alone.

## Terms

| Option | Result |
|---|---|
| No limit on rejected tiles | Complete, but a server could make one filter decode the library |
| Python: a second hash for each term, uncompressed | Two tests with small disks failed, because the library no longer fitted |
| **Python: both hashes, compressed** | Storage changes by -8% with 7 brands and +4% with 900 |
| TypeScript: a second entry for each row's term | The test's 250,000 bytes held 7 blocks instead of 8 |
| **TypeScript: one 32-bit pair for each distinct term of a block** | 8 blocks. A term whose code is taken is listed under its second one, so tabs of 0.5.0 still read all others |

## SKU lists that have only codes

Text confirms a match for SKUs that follow a pattern, as a real shop's 3.7 SKUs an item did. Long, unrelated SKUs travel as 32-bit codes. We tried two wider encodings on
36,000 items with five random SKUs each, and counted the items of the planned library. The rates are calculated, for 100,000 SKUs.

| Encoding | 13 digits | 32 hexadecimal digits | An unknown name hides a product |
|---|--:|--:|---|
| **32-bit codes** | 18,372 | 18,373 | Once in 43,000 |
| 6 more bits for each SKU | 16,904 | 16,902 | Once in 2.7 million |
| Text | 15,181 | 8,763 | Never |

Only text removes the error, and it takes 17 to 52% of every such shopper's library. More bits take 8% and leave the error. We kept the codes, so this bug is open.

## Costs

Thread CPU time in milliseconds, **measured on a busy machine**. Old and new ran alternately, three times each, with about 24,000 items. A cell has the range of the runs.

| Call | Old median | New median | Old p99 | New p99 |
|---|--:|--:|--:|--:|
| Python: event to new order | 1.3-1.8 | 1.5-2.1 | 2.5-2.6 | 2.5-2.9 |
| Python: a view by SKU | 0.8-1.0 | 1.3-1.7 | 1.3-1.4 | 1.8-2.3 |
| Python: 10 similar tiles | 2.3-3.2 | 3.6-4.5 | 3.9-4.4 | 5.0-5.6 |
| Python: complementary tiles | 1.9-3.0 | 3.2-4.3 | 3.3-3.7 | 4.7-5.6 |
| Python: ranking 1,000 SKUs | 25-47 | 61-66 | 41-58 | 69-169 |

Hermes has no CPU clock, so these are the elapsed times of `python -m benchmarks.device_typescript --engine hermes`, with the same alternation.

| Call | Old median | New median | Old p99 | New p99 |
|---|--:|--:|--:|--:|
| Event to new order | 2.8-3.5 | 2.4-3.1 | 5.0-8.7 | 5.1-9.0 |
| 10 similar tiles | 4.6-5.4 | 4.5-5.7 | 7.3-10.8 | 7.9-10.7 |
| 10 complementary tiles | 5.5-6.9 | 6.0-8.2 | 8.1-13.8 | 10.4-15.6 |
| Ranking 500 held items | 10-12 | 16-20 | 21-29 | 22-27 |

We first blamed that ranking's time on a second pass over the rows, and removing it changed nothing. It decoded every hidden product, which only a list with SKUs needs.
After that change, one run had a median of 13 ms.

Syncs and packs have the same bytes. TypeScript's storage grows from 2.76 to 2.92 MB, and its gzipped bundle from 85.6 to 88.0 KB. The first install after an upgrade
decodes the library once. The hit rate was not measured, because only collisions and old rows change a feed.

Storage that the real release 0.5.0 wrote opened whole in both SDKs in a trial. Its TypeScript bundle also read and changed the new storage, which then opened again.
