# The cost of a region

A sale in one of 50 regions took 630 µs an item, against 80 µs without regions, and an import 25 µs for each regional price. A sampling profile showed why: each step passed over all regions, and looked each one up by a linear search.

| Change | Effect |
|---|---|
| The index compares only the offers that differ, if the item's defaults are equal | Most of the sale's gain |
| A patch is completed for other regions only if it can reach them: by a currency, a new sale, hiding, or an import | The rest of it |
| An offer that is only a price skips the rules for sales, and its currency is chosen once for each kind of text | Reading, and storing |
| A batch of source entries has at most about 32 kB | A lookup decompresses a third as much |

These are CPU seconds of `python -m benchmarks.catalog_imports --items 10000`, in three alternating runs on a busy host. The changes were measured only together.

| 50 regions | Prices | Before | After |
|---|---|---|---|
| Reading | Converted | 4.9, 4.6, 3.6 | 1.8, 2.4, 1.6 |
| | Distinct | 8.0, 5.7, 4.9 | 4.5, 3.4, 4.3 |
| Storing a first import | Converted | 9.0, 8.1, 7.1 | 5.0, 6.5, 5.6 |
| | Distinct | 10.2, 9.5, 8.5 | 7.3, 5.2, 5.6 |
| A sale of 9,800 items in one region | Converted | 6.0, 6.5, 6.1 | 1.5, 1.4, 1.6 |
| | Distinct | 5.2, 4.5, 6.9 | 1.4, 1.5, 1.8 |

**Rejected: caches of whole offers.** Three caches of 65,536 offers read the converted prices in 1.1 to 1.6 s, with half the memory. But that file has only 405 default prices. With distinct prices, reading took 6.8 to 9.1 s,
which is slower than before.

**Price schedules.** A product with variants and a dated sale rewrote its prices in every region, so every region's devices downloaded them. It now writes only the regions whose rows differ, unless a date has passed or no date remains.
With 5 variants in 50 regions, indexing such a change takes 0.3 instead of 3.2 ms, and writes 2 tables instead of 102 (one run). Deriving the product still passes over all regions, and takes 3 to 4.5 ms.

**Single changes.** 64 clients made 355 changes a second through one node, and 89 through three, on three shared cores at a load average of 48. A commit took 90 to 130 ms there, and three nodes take turns by a lease.
Each request read the fence from two members before it was queued. Sharing that read raised the rates from 482 and 96 to 601 and 139 (one run each, on tmpfs, at a load average of 22).
A batch of 32 takes 13 ms of CPU time and 7.5 store calls in sequence. The target of 2,000 needs changes forwarded to one node, and fewer of those calls.
