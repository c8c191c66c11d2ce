# The store's files as built

[The design](store-at-scale.md) has the invariants, and [its review](store-at-scale-review.md) the attacks. This entry keeps the choices that were made while packages A, B, F and K were built.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which process holds files | The supervisor, on its listener at port 7404 | The control process, as designed. Its port would have been 7419, which the manual tells operators to keep closed, so an upgraded cluster could not have written a file. It also computes at a low priority for minutes, and rows are read from holders while an upload waits |
| Push or pull | The writer streams the file | Holders pulling from the writer's disk would share the code of a repair, but a command's own disk may be full, hung or no holder |
| How a gateway node reads a blob | As chunks, which the proxy cuts from the file | A route of its own would have needed its authorization, sharing, queueing and pacing again, and a gateway node of 0.4.0 could not have used it |
| A blob that no majority takes | Chunks, which maintenance moves later | An error. An import on a disk with under 1 GiB free, which worked in 0.4.0, would have failed |
| How many holders a new blob needs | A majority | All, with chunks otherwise. A lone survivor would then always have the catalog, but each release during a machine's loss would go through etcd, and a paused node would delay a commit by the whole timeout. Chunks that move to a file do need all, because nothing waits for that |

With a majority, one case needs a restore where 0.4.0 did not: a node misses a blob, its member catches up, and the other two machines are lost in the seconds before it has fetched the blob. `store status` fails during those seconds.
To keep a nearly full disk from prolonging them, a holder fetches blobs into its reserve. Collecting blobs from caches was dropped: a worker downloads from the same holders, and never the catalog's source.

## What the seeds find

`tests/files/test_seeded_faults.py` runs writers under dense faults for 30 s. The first seed that found each planted defect:

| Defect | Seed |
|---|--:|
| No `fsync` of the directory; listing with one copy; deletion of pending files; no deletion | 0 |
| No scrubbing | 4 |
| No `fsync` of the content | Among the first 50 |
| No rewrite of pending records; completeness reported at once | None of 50 |

The last two need a holder that loses its disk, a third that lacks the file, and a suspended writer or a failing fetch, all at once. `tests/files/test_interleavings.py` builds those cases, and fails with either defect.
