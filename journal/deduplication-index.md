# The deduplication index

Each upload needs two lookups in two days of log: its own identifier, and its device's other uploads for the
quota. A shard holds 40 million entries at full scale, on two nodes, and the index must be exact, so a Bloom
filter is out. Keying by device answers both questions at once.

**Roofline.** An entry has 36 bytes of information (8 of device, 16 of identifier, base version, checksum,
batch). A lookup touches at least a bucket and the device's four entries: five cache misses, about 0.5 µs.

`python -m benchmarks.alternatives.upload_indexes KIND COUNT`, batches of 450, single runs on a shared 32-core
EPYC virtual machine:

| Index | Entries | Bytes each | Build, µs each | Lookup and insert, µs | Slowest batch |
|---|--:|--:|--:|--:|--:|
| `dict` of lists | 5M | 197 | 2.8 | 2.9 | 2 ms |
| SQLite in memory | 5M | 53 | 7.9 | 18.6 | 12 ms |
| Sorted numpy runs | 5M | 52 | 0.5 | 8.7 | 72 ms |
| Sorted numpy runs | 40M | 39 | 0.6 | **37.5** | 95 ms |
| Chained hash tables in numpy | 5M | 46 | 0.4 | 2.7 | 9 ms |
| **Chained hash tables in numpy** | 40M | 44 | 0.3 | **2.5** | 28 ms |

**The first version was the sorted runs, and the guess behind it was wrong.** We capped a run at 1M entries to
keep merges short, and expected 0.4 µs for each of a few runs. At 40M there are 38 runs, and each binary search
is a chain of dependent cache and TLB misses, about 1 µs here. That alone would have doubled the cost of an
append and missed the target of 1.5 times. Larger runs trade it for pauses of seconds.

The replacement appends entries to a fixed array and links those of one bucket. A lookup follows all 450 chains
one step at a time with `take`, so the misses of a step are independent and overlap. There is no merge and no
resize: a full table is followed by one of half the current total size, at most 8M entries, and retention
drops whole tables. It costs 8 bytes an entry more than the runs, and up to one table of expired entries.

The `dict` is as fast per lookup, but would need 7.9 GB and 110 s of rebuild for 40M (extrapolated), and has no
cheap expiry.

End to end, with etcd, an append to a log of 40M costs 1.06, 1.09 and 1.16 times that to an empty one in three
runs. The sorted runs were at 1.24 with only 4M.
