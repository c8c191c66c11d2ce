# The item library in Hermes

React Native's engine interprets bytecode. The targets are a p99 of 2.5 ms from an event to a new order, and 100 ms from a start
to the first tile. All figures are from Hermes 0.12, the newest that Meta publishes as a command, on a virtual machine with 10
to 30 of its 32 cores busy. One build averaged 1.6 ms an event in one minute and 2.9 ms in another, so small differences mean little.

## Unit costs

| Operation | ns |
|---|--:|
| A loop iteration with one typed array read; with four reads and a write | 17; 40 |
| A function call | 20 |
| `length` of a typed array | 45 |
| `push`; `map`, for each element | 120; 43 |
| `subarray` | 340 |

An event needs about 15,000 such iterations for 192 candidates, 80 events and up to 640 neighbours, which gives a floor near 0.7 ms.

## Event to new order

| Step | Share of a sampled profile | Median, p99 in ms |
|---|---|--:|
| First version | | 2.85, 5.4 |
| Dot products on 32-bit words, with the 24 factors in registers | 19% to 12% | |
| A table for identifier closeness | Anchor features 15% to 9% | |
| Typed arrays instead of `push` and `map` | 6% to none | 2.7 to 2.9, 4.8 with all three |
| Ending the discovery scan early, and keeping pako in its fast loop | Not measured apart | 2.0 to 2.4, 3.9 to 4.9 |

The target is missed under this load. The profile is now flat. An event that adds an anchor pays about 0.7 ms for its
neighbours, and the first after a sync pays for four. Not built: caching each anchor's features by row, for an estimated 10%,
and computing neighbours during the install, which would make its duration depend on behaviour.

## Start and storage

Decoding 4 MB at each start cannot meet the target: a CRC-32 alone would take about 160 ms at 40 ns a byte. So a block is stored
as the columns that ranking reads, with a checksum over 32-bit words, which takes a quarter of the start. Another half is five
counting sorts for the indexes. Storing those would cost 240 KB of writes whenever one popularity changes. In Chromium, 55 of
the 100 ms are IndexedDB reading the records.

A block has six records, so a price change rewrites about 2 KB, and a part that holds only zeros takes no space.

## Installing

Deriving an item's identifier code means inflating its display fields: about 80 µs an item, and 80 ms for four blocks. During a
session the install therefore runs in slices of 3 ms, on an immutable copy. Its longest pause is 5 ms in the median and 13 ms at worst.

## What only Hermes found

`Int32Array.from` ignores an iterator in this version. Training then gave a delta of NaN, which the randomizer treats as zero, so
every such phone would have uploaded only noise. The conformance vectors caught it. The current releases of pbf and
@msgpack/msgpack construct a `TextDecoder` on import, so the SDK uses their previous major versions.
