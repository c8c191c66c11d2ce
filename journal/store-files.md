# The store's files as built

[The design](store-at-scale.md) has the invariants, and [its review](store-at-scale-review.md) the attacks. This entry keeps the choices that were made while packages A, B, F and K were built.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which process holds files | The supervisor, on its listener at port 7404 | The control process, as designed. Its port would have been 7419, which the manual tells operators to keep closed, so an upgraded cluster could not have written a file. It also computes at a low priority for minutes, and rows are read from holders while an upload waits |
| Push or pull | The writer streams the file | Holders pulling from the writer's disk would share the code of a repair, but a command's own disk may be full, hung or no holder |
| How a gateway node reads a blob | As chunks, which the proxy cuts from the file | A route of its own would have needed its authorization, sharing, queueing and pacing again, and a gateway node of 0.4.0 could not have used it |
| A blob that no majority takes | Chunks, which maintenance moves later | An error. An import on a disk with under 1 GiB free, which worked in 0.4.0, would have failed |
| How many holders a new blob needs | A majority; [later](bug-lost-file-blocks-departure.md) only above 32 MiB | All, with chunks otherwise. A lone survivor would then always have the catalog, but each release during a machine's loss would go through etcd, and a paused node would delay a commit by the whole timeout. Chunks that move to a file do need all, because nothing waits for that |

With a majority, one case needs a restore where 0.4.0 did not: a node misses a blob, its member catches up, and the other two machines are lost in the seconds before it has fetched the blob. `store status` fails during those seconds.
To keep a nearly full disk from prolonging them, a holder fetches blobs into its reserve. Collecting blobs from caches was dropped: a worker downloads from the same holders, and never the catalog's source.

## Measurements

`python -m benchmarks.store_files`: three nodes and the writer on 4 cores and one disk of a shared host, at a load average of about 20. Files and chunks alternate, three runs each. CPU time is that of all processes.

| | File | Chunks |
|---|--:|--:|
| Writing a blob of 16 MiB | 0.18 to 0.21 s | 0.43 to 0.52 s |
| Of 64 MiB | 0.45 to 0.50 s | 1.4 to 2.1 s |
| CPU time for 64 MiB | 1.3 to 1.5 s | 2.9 to 4.6 s |
| Slowest other commit meanwhile | 17 to 35 ms | 16 to 116 ms |

So on this disk, chunks did not reliably delay other commits either. The gains are the time, the quota, and that no store node downloads the blob.

An empty disk fetched 1.25 GiB in 6.2 to 6.8 s, which is about 200 MB/s. A local `cp` and `sync` took 1.0 to 1.2 s, so the target of three copies is missed against that, and met only where a plain copy between machines is below 600 MB/s.
The receiver's profile is flat: 29% kernel, 26% Python and 24% TLS and SHA-256. Three files are fetched at once, and each alternates between a read and a write. [Reading further ahead](file-transfer-speed.md) gained nothing measurable.

## What the seeds find

`tests/files/test_seeded_faults.py` runs writers under dense faults for 30 s. The first seed that found each planted defect:

| Defect | Seed |
|---|--:|
| No `fsync` of the directory; listing with one copy; deletion of pending files; no deletion | 0 |
| No scrubbing | 4. Writers replaced most damaged files, so each run now ends with further damage |
| No `fsync` of the content | Among the first 50 |
| No rewrite of pending records; completeness reported at once | None of 50 |

The last two need a holder that loses its disk, a third that lacks the file, and a suspended writer or a failing fetch, all at once. `tests/files/test_interleavings.py` builds those cases, and fails with either defect.
