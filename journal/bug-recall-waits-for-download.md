# A recall waited for the download of a large blob

**Found by** a model-run review of [the faster adoption of recalls](bug-recall-waits-for-adoption.md).

**Symptom.** With 500,000 items (an index of 50 MB) and one core's pacing, a replica served a removal that followed a compaction after 6.4, 6.5 and
6.5 s. A sync one second after the removal still had the item.

**Cause.** Downloads are paced for up to 10 s a blob, and a worker read no further head until it had adopted the previous one.

**Fix.** A worker reads the head every 0.4 s during an adoption too. Once it lacks a withdrawal, it ends the pacing, also that of another process whose
download it awaits. If the adoption takes another 0.4 s, syncs wait for it. The same runs now take 0.56, 0.66 and 0.92 s.

Two designs were rejected on paper. Applying the recall to the old view needs a revision between two committed ones, which would mean different content
on different workers. Refusing syncs leaves the item on the device too, and gives new devices no feed.

**Cost.** An import that removes an item is downloaded unpaced, which [takes a node's core](devices-per-core.md) for seconds in a large catalog.

**Still open.** A worker delays at most 512 syncs, for 5 s, because a delayed device retries over HTTPS, and the store may be down. Other syncs get
the older revision while the unpaced download lasts.

**Test.** `test_syncs_wait_for_a_recall_that_follows_a_slow_download`, whose case beyond the limit is expected to fail, and
`test_urgent_reader_ends_the_pacing_of_a_shared_download`.
