# A recall waited for the download of a large blob

**Found by** a model-run review of [the faster adoption of recalls](bug-recall-waits-for-adoption.md).

**Symptom.** With 500,000 items (an index of 50 MB) and one core's pacing, a replica served a removal that followed a compaction after 6.4, 6.5 and
6.5 s. A sync one second after the removal still had the item.

**Cause.** Downloads are paced for up to 10 s a blob, and a worker read no further head until it had adopted the previous one.

**Fix.** A worker reads the head every 0.4 s during an adoption too. Once it lacks a withdrawal, it ends the pacing, also that of another process whose
download it awaits. If the adoption takes another 0.4 s, syncs wait for it. The same runs now take 0.56, 0.66 and 0.92 s.

Applying the recall to the old view was rejected on paper. It needs a revision between two committed ones, which would mean different content on different workers.

**Second fix.** A worker delays at most 512 syncs, for 5 s, and answered the others from the older revision. It now refuses them, so their devices retry within seconds
instead of keeping the item for a sync interval. Each delayed sync had also counted twice. A sync waits only for the withdrawals that preceded it, because otherwise a stream
of them would starve it.

**Cost.** An import that removes an item is downloaded unpaced, which [takes a node's core](devices-per-core.md) for seconds in a large catalog. New devices beyond the limit
get no feed meanwhile. If the store fails during the download, the worker refuses syncs for 10 s, and then serves its last catalog like any
[isolated node](bug-isolated-node-serves-recalls.md).

**Under load.** Three nodes, an import that rewrote 150,000 items, and 1,200 devices with 400 syncs a second over HTTP all shared two cores. Three removals followed each of two imports.
The gateway needed 16 and 20 s to load them. It delayed no sync for over 5.0 s, refused 10,485 of 115,360, dropped no connection, and refused none once it had loaded them. After five of the removals,
no sync that began a second later had the item. After the other, 226 did, up to 1.9 s. That has [its own entry](bug-paused-gateway-serves-removal.md).

**Test.** `tests/candidates/test_replica.py`, and `test_urgent_reader_ends_the_pacing_of_a_shared_download`.
