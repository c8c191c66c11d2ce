# The slow refill and the stall at a release

[The reference shop's runs](reference-shop.md) left two misses with idle workers. Each has a reproduced mechanism and a fix.

**Method.** `benchmarks.fleet local capacity`, with temporary wrappers that logged each checkpoint, pack encoding, blob download, refusal by message, garbage collection and
gap of an event loop, and each thread's CPU time. The host had a load average of 20 to 230 on 32 cores. Counts and CPU times are usable, but latencies are not.

## The refill: a checkpoint that moved every 6 s

A release appends a large delta, which a compaction may then merge with earlier ones, including the small deltas at the end of the chain. A commit during that compaction merges
those small deltas too. The new chain then has their rows twice, which is harmless for readers.

But `list_checkpoints` took a repeated row for a revision that spans two segments, and refused the checkpoint after the compacted segment. It chose one after the small delta, which
commits keep merging. Each merge moved the checkpoint, and so renamed every pack.

All packs of one region take about 0.16 s of CPU time, of which the vectors take 12 ms. A worker may encode for 0.6 s in the 6 s between two adoptions. That suffices for one region, but not for eight.
The queue then grows until packs are finished only after their checkpoint has been replaced, and no vectors are listed.

**Fix.** Only a row that the earlier segments lack continues a revision. `tests/candidates/test_checkpoints.py` failed without it.

One run each, at the same time: reference shop, one node, 100,000 items with the rate of changes of 1M and no removals, 15,000 devices. The compaction was delayed by 7 s to force the overlap.

| In the 82 s after the release | Before | After |
|---|--:|--:|
| Checkpoints | 13 | 1 |
| Packs encoded; their CPU time | 384; 8.2 s | 65; 1.3 s |
| Longest wait for a pack of vectors | 22 s | 0.3 s |
| Refills a second, by 10 s | 21, 16, 13, 12, 11, 4, 0, 0, 0 | 24, 20, 20, 19, 21, 20, 18, 19, 16 |
| Estimated refill | 31.9 min | 15.0 min |

Without any delay, the race occurred in one of three runs with the simple shop and 500,000 items (six checkpoints in 72 s). `list_checkpoints` and the compaction are the same in f9be209f and 47fea987,
so their difference was probably this race. Four nodes with 1M items have not been measured with the fix.

**Wrong guesses.**
- That one queue for eight regions is too slow by itself. With a stable checkpoint, all eight packs of vectors were ready 0.3 s after the release, and the refill took 13.1 min.
- That the new encoder's typical prices give every device a backlog of details, whose pack precedes the vectors. They come from a random sample, but `MIN_PRIOR_CHANGE` filters the noise:
  a release added 133 changes, and a pack needs 6,400.

**Second fix.** A compaction of the snapshot drops the rows of removed items. If it had merged a removal last, the repeated rows were absent from it, and the checkpoint still moved.
A compaction now records its last revision, which is then known to be complete. The queue also drops the packs of a replaced checkpoint, and takes vectors first.

## The stall: a removal waits for a large blob

With 1M items, a release commits a delta of 17 MB, and the compaction after it one of 23 MB. A worker on another node starts each download up to 6 s later, and paces it over 2 to 3 s.
It cannot adopt a later removal without that blob. If one is committed meanwhile, the [lease](freshness-lease.md) expires, 512 syncs wait, and the others are refused as `overloaded`.
0.4.0 has the same limit and refusal. The benchmark removes an item every 29 s, so by calculation a third of the runs have one in those intervals, at any load.
One node never shows it, because the command that writes the blob shares the worker's cache.

Three nodes on two contended cores, simple shop, 1M items, 60,000 devices, and a removal with every change:

| | The 60 s before the delta | The 9 s after it |
|---|--:|--:|
| Longest time from reading a removal to serving it: the command's node; the two others | 0.6 s on any | 1.1 s; 4.9 and 6.8 s |
| Syncs refused as "checking for a removal or recall" | 0 | 5,601 |
| Syncs deferred | 119 | 5,184 |

Both waits ended within 0.4 s of the download. Those refusals ended 8 s before the new version was served, and deferrals continued past it.

**Not established** is that this explains 1 to 3 s on an idle host. These cores were saturated. One node without etcd, whose worker had its own cache, loaded 11 MB and a removal in 81 ms, and
[an earlier test](bug-recall-waits-for-download.md) took 0.6 to 0.9 s for 50 MB. The deciding experiment is four idle nodes with a removal in every change, against none.
The other candidate is that etcd delays the lease's reads while it writes the blob.

**Not found**, in the one-node runs at 100,000 and 500,000 items that had no such contention: a garbage collection of over 20 ms in a worker, or a gap of over 150 ms in its event loop around the release.
Page faults were not counted.

**Fix.** A writer announces a large blob before it commits the head, and waits for the workers that report loading it. A change does that under the commit lease, because its rows' revision is assigned there.
That needs no new format, and covers imports and large changes too. It delays concurrent changes, so a recall is confirmed up to 12 s later, instead of being confirmed while every feed stalls.
Workers register themselves, so the writer needs no list of live nodes. In `test_recall_that_follows_a_large_blob_delays_no_sync`, a load of 4 s on a store node and a gateway node now delays no sync by 50 ms.

With the fix, a run of three nodes with 1M items and 15,000 devices a core had no wait for a lease on any node, although a removal followed the 17 MB blob by a second.
Blobs were still written to etcd then, so that run does not support the other candidate. It is one run, on a busy machine.

| Other option | Assessment |
|---|---|
| Upload a large blob before the commit lease is taken, announce it in a key, and commit once the workers have cached it, or after a timeout | Chosen for compactions. A re-encoding assigns its rows' revision inside the commit, so that must move from the blob to its reference: a new format |
| Keep the previous chain after a compaction, and add only the later deltas until the merged blob has arrived | It covers only compactions, and workers would disagree on checkpoints for longer |
| Start a download when the 0.4 s poll first sees the blob, instead of at the next adoption | Small, and it halves the exposed time, but the stall remains |
| Wait for a fixed time instead of reports | A cluster whose nodes already have the file would wait as long |
| Assign a revision ahead of the head, and upload outside the lease | The corrections for concurrent changes then need a second segment, which moves the checkpoint again |
| Adopt the removal without the delta | Wrong: the delta also has priors, which devices would then skip |
