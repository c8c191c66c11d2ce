# How a variant's SKU reaches the device

## Problem

A checkout knows the SKU that was ordered, and the feed knows only `item_id`. A model-run review called `record_order("product-0-M")`, and the
product just bought stayed the first tile. Views, cart additions, hiding and related items ignored a SKU in the same way.

A lookup on the server would reveal the event, so the device must hold the SKUs of its 22,000 or more items. The library has a fixed budget
of bytes, so each byte for an item makes it smaller: an item costs about 110, of which its text counts 2.4 times.

## The coding

Added bytes per held-out item, from `python -m benchmarks.alternatives.sku_coding` on a Shopify export of 996 products, whose display fields take 32.0 bytes.
The first row has the shop's real SKUs, and the others generated ones.

| SKUs of an item | Whole SKUs | Entries that edit the previous SKU | CRC-32 codes | **Chosen for each item** |
|---|--:|--:|--:|--:|
| The shop's own, 3.7 | 9.8 | 4.9 | 16.7 | 4.9 |
| Its identifier and 5 sizes | 45.2 | 0.0 | 21.9 | 0.0 |
| 5 consecutive barcodes | 29.9 | 12.4 | 21.9 | 12.4 |
| 5 random codes of 10 digits | 29.2 | 32.2 | 21.9 | 21.9 |
| 5 UUIDs | 86.3 | 90.1 | 21.9 | 21.9 |

We first planned hashes alone, expecting them to be the smallest. They are the largest for the real SKUs, because a shop numbers its variants. Text alone
would have halved the library of a shop with UUIDs. So the encoder takes entries up to 9 characters a SKU, and codes otherwise. By calculation, the real SKUs
shrink the library by a tenth, and random ones by a third. The download stays within its budget, and a catalog without SKUs has the same bytes as before.

A device compares 32-bit codes. With 100,000 SKUs, a name that it does not hold matches a wrong product once in 43,000 calls, and that product is then left out or counts as viewed.
With 24 bits it would be once in 170. [Now the text confirms the code](product-identity.md), and [a list has text wherever that fits](bug-sku-code-hides-product.md).

## Where the list travels

| Option | Result |
|---|---|
| **A last part of the attributes, without a partner** | Every released SDK ignores it. Gateways, packs, rows, edits and the dictionary do not change |
| An eighth display field | Stored dictionaries have seven codes. Replacing one makes every device refill |
| A column of `ItemTable` | Rows have no columns, and SDKs of 0.3.0 refuse a new kind of row |
| A pack of its own, only for new SDKs | Older apps would save the bytes. But it needs its own cursor, and inline items and a device without a budget for packs would lack it |

The price is that older apps download the lists too, and that a new image sends the list again.

## Lists that do not fit the display fields

An item's text has at most 3,000 bytes, so that a slate fits a response. That leaves room for about 500 codes, or 900 short entries. The first version cut the list there,
so an order of a later SKU left the product in the feed. Shopify allows 2,048 variants, and the catalog 4,096, whose codes take 22 KB.

| Option | Result |
|---|---|
| Longer display fields | Released SDKs never show an item with over 4,096 bytes |
| Only a Bloom filter in those bytes | By calculation, 0.2% of unknown names pass one of 1,000 SKUs, 2% one of 2,048 and 14% one of 4,096. Each would hide the product |
| The device downloads each long list | A connection for each, a new kind of request in every scheduler, and the product would wait for it |
| Only the codes, in a field of their own | An inline item must fit an exchange of about 10 KB, the first blocks 4 MiB, and a gateway of 0.4.0 sends no such field |
| **The filter in the display fields, and the codes in a field of their own** | Chosen. No SKU is ever missed, and a device that has the codes ignores the filter |

The codes travel with the item in blocks, packs, rows and promoted items, and the plan counts their bytes. They are omitted for inline items, and beyond 3 MB for the first
blocks together or for one pack, which is 220 products of 2,048 SKUs. The filter alone then errs only toward leaving the product out. A row over 4,000 bytes is sent even if the response then needs HTTPS,
because it would otherwise block all later rows.

## On the device

Each install stores the codes of a block beside its display fields, 4 bytes a SKU, and a lookup scans them. With 22,000 items of five SKUs, Python took 0.35 ms for that on a busy core, against 0.04 ms without SKUs.
Decoding the library at each call would take 0.2 to 0.3 s in Python, at 7 to 15 µs an item.
A block that an earlier SDK stored gets its codes in the next install, rather than at the app's start.

A name that matches nothing is kept with its code. Each selected tile's SKUs are compared with those codes, and a match replaces the name by the product and repeats the ranking.
That covers a product that arrives later, and tiles of items that the device no longer holds. Comparing all codes after each install was rejected: its time would depend on behaviour.

A SKU that is another product's `item_id` is left out of the list, because the device may not hold that product and could not apply the precedence. If that product is added later, the
list is corrected after the next compaction of the snapshot. The same step gives the lists to a catalog that an earlier release stored.

In a trial, a real node of 0.4.0 imported 400 products, and a device of 0.4.0 stored them. After the node's upgrade that device still showed all 400 with the same attributes, and
after its own upgrade it left out a product that was ordered by SKU.

## The bundle

The feature added 1,120 bytes to the gzipped bundle, which had 330 to spare. Leaving out MessagePack's extension types and key cache saved 790, and shortening the names of private methods 630.

**Test.** `tests/device/test_skus.py`, `skus.test.ts` and the `sku_lists` conformance vectors.
