# A worker leaked memory with many combinations of arms and segments

**Found by** an independent test at the documented limits.

**Symptom.** With 4 experiments of 8 arms and 60 segments, the same 180,000 devices took a worker from 148 to 413 MiB, and in a second round to 550 MiB. Replaced checkpoints held 693 descriptors.

**Cause.** Each region had a list of variants that only grew, beside a table that evicted their records. Other caches were bounded only by a count or by time.

**Fix.** These are the bounds of a worker's caches.

| Cache | Bound |
|---|---|
| Variants of all regions, with the promoted items that they hold | New: 96 MiB, at 3,000 bytes a variant. An eviction discards the record too |
| Promoted items | 64 MiB instead of 512 entries |
| Compressed blocks | 32 MiB instead of 256 entries |
| Segments that only replaced checkpoints hold | New: 256 MiB and 40 mapped files, which have 80 descriptors. The newest checkpoint is kept at any size |
| Packs, overlays, rules, each region's fragments | In bytes already. A table of fragments keeps its newest 16 at any size |
| Feed variants, page sets and groups, earlier withdrawals, shared overlays, checks of names | Still by count. The format limits each entry's size |

**Cost.** About 33,000 variants fit, and a shop with more in use rebuilds them. Under a stream of large changes, a pack can end before its ten minutes, and its device asks for a current one.

The case now takes the worker from 150 to 245 and then 251 MiB. A sync took 1.0 to 1.2 ms of CPU time there, on a busy machine; the finder measured 0.7 ms with the leak, at another time.
Its 180,000 devices have more variants than fit, so most of its syncs rebuild one. That cost is not fixed.

**Tests.** `tests/candidates/test_cache_bounds.py`. Repeated changes of 1M items were not run.
