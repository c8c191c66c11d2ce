# Segment files, and the index in runs

**Problem.** etcd held every upload of two days, and each aggregator held 44 bytes of memory for each. [The design](store-at-scale.md) has the measurements and the alternatives, and
[its review](store-at-scale-review.md#attacks-on-the-corrections) what changed before it was built. This entry has what the building and the measuring changed.
Figures are from three or four cores of a shared 32-core EPYC virtual machine, at a load average of 35 to 60.

## The file

| Option | Assessment |
|---|---|
| The sealed segments as etcd held them, with a directory of offsets | The first design. A run's build and an erasure's scan would decode every payload |
| A `u32` offset for each payload | 42 bytes an upload instead of 40 |
| **All rows first, and then the payloads in blocks of 64** | Chosen. A row is one read and a payload two more, which only a retry or a comparison needs. A scan is `np.frombuffer` |

## What a verdict costs

`python -m benchmarks.upload_index` alternates the two indexes on one shard of 40M uploads, and checks every verdict. Cells are µs of CPU time for each upload, in three runs.

| Index | Batches of 120 | Batches of 450 | With 1% retries of filed uploads |
|---|---|---|---|
| Everything in hash tables, as in 0.4.0 | 8.1, 8.7, 8.4 | 4.2, 5.0, 4.3 | 4.3, 4.7, 4.7 |
| Runs without a salt | 9.6, 7.5, 7.1 | 5.6, 6.1, 5.8 | 7.0, 7.3, 7.7 |
| **Runs** | 6.2, 6.2, 5.7 | 3.6, 4.7, 4.5 | 7.6, 6.5, 8.0 |

The second row is of an earlier run, in which the hash tables took 5.3 to 8.2, 2.7 to 4.6 and 3.0 to 3.9 µs. A retry of a filed upload costs about 0.2 ms, so runs are dearer once 0.2% of the requests are such retries.
A retry within a minute is in the tail, and costs nothing more.

| Step | Result |
|---|---|
| One kernel probes all runs. Its first two loops only load, so that their cache misses overlap | 1.0 µs for 24 runs, which is the design's floor. The NumPy prototype took 12 |
| **Wrong guess:** the design's salt only hid the device, so it was dropped | 2.4% of the new uploads read rows, instead of 0.1%. Runs of equal size have equal buckets, so a device that collides does so in every run, and its two uploads reach the bound together. With a salt for each run, 0.12% read a row |
| Each range was read through `FileStore`, with a task, a thread and a hedge | Half of an aggregator's CPU time at 1% retries. One thread now reads all of a batch's rows from the local copies, at 0.1 ms each |
| A run is rebuilt from its files instead of merged | 0.11 µs a row, and a row is indexed about three times. Loading 40M rows takes 0.08 s |

The tail and the classification stay in NumPy. They take 1.8 µs, and as kernels they would make every aggregator wait for the compiler at its first start. The probe is loaded with a shard's first file.

## Three nodes

`python -m benchmarks.store_scale --uploads 40000000` fills the logs in bulk, and then sends 12,000 uploads a second, of which 1% repeat a random earlier one. It checks each repetition's receipt, and the final counts.
All three nodes and the load shared four cores. This is one run, at an eighth of the target's size.

| Figure | Measured at 41M to 46M uploads | Calculated for 320M | Target |
|---|---|---|---|
| etcd's file, and after a minute at 55,000 a second | 66 and 197 MiB | The same | 1 GiB |
| Aggregators' memory on all nodes, after that burst, and during a large erasure | 781, 1,092 and 1,377 MiB | 2,130 MiB more | 4 GiB |
| An aggregator's restart, with its runs in the page cache | 1.5 s | 0.5 s more, or the time to read 1 GB | 5 s |
| The longest gap in a rolling restart | 2.1 s | The same | 5 s |
| Full redundancy after a reboot of 30 s | 9.6 s | The same | 15 s |
| Full redundancy after a new disk | 14.9 s, against 2.3 s for a copy | | Three copies |
| The burst | 55,093 a second, with a longest gap of 2.2 s | | Acknowledged |
| An erasure of 1 device, and of 10,000 | 1.4 and 20 s, with gaps of at most 0.4 s | 10 and 140 s | |
| Aggregators' CPU time for each upload, standbys included | 24.5 µs, and 13.7 in the burst | | |

With glibc's default, which raises the threshold for `mmap` to 32 MiB, the aggregators had 788 and 1,365 MiB at half that size. They now start with a fixed threshold of 2 MiB.

The first run also showed that a load which met a large erasure began again with the runs that it had just built. A load now only extends its runs, and the stale ones are rebuilt afterwards.

A second run with 20M uploads measured a backup at 3.1 s and its restore at 8.9 s, against 0.6 s for a copy. Uploads were acknowledged 7.0 s after the start of `store resume`, and every retry kept its batch.
No device was listed as erased there. With one, every file is scanned, but [only after the epoch has started](resuming.md#the-epoch).

## Migration

`tests/upgrade` upgrades a small store of 0.4.0, a full one too, and kills every node at the first file. One run of it without the crash had 28M uploads, 12,000 more a second and default settings:

| After | Seconds | Longest gap, seconds | etcd's file, MiB | Aggregators' resident memory, MiB |
|---|--:|--:|--:|--:|
| The first and the second node | 28, 54 | 1.9, 0.3 | 1,157 | 2,941 |
| The third node, and the first file | 69 | 0.4 | 1,157 | 2,478 |
| The last file of the backlog | 118 | 0.4 | 1,162 | 2,040 |
| The defragmentations | 138 | 0.7 | 72 | 1,349 |

## Tests

Ten planted defects each failed `tests/aggregation/test_index.py` or `test_filing.py`: an omitted comparison in the filer or the eraser, pending files that an erasure keeps, no cut, a bound without the table's own rows,
equality with the comparison's bit, a run's name without digests, no lookup of erased rows, a tail that overlaps the runs, and an unreadable row that is ignored.
