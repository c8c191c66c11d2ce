# Attacks on the design of the store at scale

An independent model-run review of [the design](store-at-scale.md), before it was built. Each attack is an interleaving on paper, checked against the code of 0.5.0. None was run.
The design's outline holds: etcd acknowledges, files are immutable, and the index only finds candidates. As first written, 10 of its 15 invariants could be broken, most of them without any bad disk.
A, B and C are the holders. The design now has the corrections and simplifications 1 to 5. Each correction needs a planted defect in the simulation.

## Lost data and wrong answers

| # | Breaks | Interleaving | Correction |
|--:|---|---|---|
| 1 | 3 | A renames a file, and is killed before it synchronizes the directory. It restarts, the filer asks again, and A answers at once, because it "has the file". So does B. The file is listed, and the power fails: both names are gone, and etcd has deleted the rows | A holder synchronizes the directory before each answer, and before it counts as complete. Content is synchronized before the rename, and a failed `fsync` deletes the temporary file |
| 2 | 4 | A's commit of `start_id` s1 times out in a paused etcd, and a repetition succeeds. A gives a copy, loses its disk, commits s2 and becomes complete. The first commit now arrives, so the filer's comparison with s1 succeeds. Until A's next poll, B has the only copy, although no disk counts as bad | The commit compares the previous value, and each attempt draws a new `start_id` |
| 3 | 3 | A former leader's supervisor is paused before it copies the topology. D replaces C, and the supervisor then writes A, B and C back. A file is listed on A and C, and C's machine is destroyed as documented | `files/holders` has the topology's revision, and a commit only raises it. The same commit deletes the `start_id` of each former holder |
| 4 | 9 | A restore sends files before it writes their entries. `start_incarnation` marks an unfinished restore only in the control group, so a log group's holders see their own `store_id` and no entry, and delete the files. The restore then lists them and succeeds. A backup also has the old `files/store-id` and `files/starts/`, which the restore would write back | A restore writes files by the ordinary four steps, and a backup omits `files/`. `store_id` is then created with its group and never replaced |
| 5 | 6, 9 | Names do return: a repeated restore deletes the first one's entries, and stage 4 files a blob under its old name after a `pending` entry was collected. Each holder reads that the entry is absent. Before they unlink, it is written again, they answer that they have the file, and it is listed | Each `pending` entry gets a new nonce, and a blob's marker names its file |
| 6 | 2, 13 | `replace_segment` rewrites a sealed segment whatever the head is. An eraser reads it, the filer lists it with an unchanged erasure count, and the eraser's commit succeeds too. The batch is in both places, and the file names the device | That commit also compares `filed` |
| 7 | 13 | An eraser scans the files, the filer moves a segment, and the eraser scans etcd. `read_stored_segments` and `read_next_segment` skip gaps silently, so it finds nothing and returns | One cursor by sequence covers both places, and a gap above `deleted_sequence` reads `filed` again |
| 8 | 13 | A filer reads a segment and is paused. An erasure rewrites it, finds no `pending` entry and returns. The filer then sends the old rows to every holder. `retired` files and temporary files also keep the device | The `pending` commit compares the erasure count too, and an entry names its shard. Invariant 13 covers every file of that shard |
| 9 | Promise 1 | `start_epoch` takes `MissingBatchError` for the end of the log. If an unreachable file raised it, the epoch would cut acknowledged uploads | An unreadable listed file raises `StoreUnavailableError` |
| 10 | 2 | `start_epoch` cuts a log at a lost base version, and appends reuse the later sequences. If that point is in a file, `filed` is beyond the head, so readers take the old rows for the new batches | The cut's commit lowers `filed`, and shortens or retires the later entries. It also keeps the head's format |
| 11 | 11 | A device has a bound of 3, below the quota of 4, so no row is read. It sends four uploads in one batch. With empty `Matches`, `_classify_repeated_devices` accepts all. With the bound in their place, it refuses three on the index alone | Rows are read if the bound plus the device's rows in this batch exceeds a quota |
| 12 | 10, 11 | The same `upload_id` returns with another kind. If "equal" includes the comparison bit, it is appended twice instead of being a `conflict`. And a cached refusal of a device would also refuse its retry, which must get its receipt | Equality ignores that bit, as the prototype does. The cache holds only a device's verified count |
| 13 | 12, 13 | A run reflects erasure count 7, and a resume keeps a log with count 5. The next two erasures reach 7 again, so the run never applies them. The continuation also omits the repeated erasures of `start_epoch` | Simplifications 1 and 2 |
| 14 | 15 | A gateway outlives the loss with version 51 in its `RecordCache`, which only a new epoch or history clears. The continuation keeps the epoch, so receipts that version 51 covered still read `counted`. On a gateway of an earlier release, so does every receipt in the skipped range, because `log_ends` has passed it | Simplification 1 |
| 15 | 15 | B's log is chosen while A's etcd still runs. The declared node returns for a second, since the declaration does not stop Raft's traffic, and it commits a write with A. A is then rebuilt from B | A survivor reports its declaration only after its etcd has exited, and positions are read after that |
| 16 | Promise 2 | Confirmed exposure assumes that the empty write carries a commit index past the value. A new leader may not know that index yet, and can send the write together with its first entry. A later change of the commit index alone is not synchronized (`WAL.Save` and `MustSync` in etcd). After a power loss, a version that devices hold looks unseen, and the resume drops its number although every survivor is intact | Simplification 3 |
| 17 | Recovery | B's holder reads through A's and C's members while its own is behind, and deletes a file that its own etcd still lists. If B is then the only survivor, its catalog lacks a blob. Today a single survivor is always consistent | A deletion also needs the entry's absence on the holder's own member |

Deletion and completeness also cannot use the planned shared read. `CallMerger.join_current_call` may return a read that began earlier, and a watch's read may be stale. Those are only hints, and the conditions of invariant 9 are one transaction.

## Operations that would not finish

| # | Problem | Correction |
|--:|---|---|
| 18 | **The migration never starts.** The manual asks for free space of twice the data, which is 10.6 GiB at 5.3 GiB. A holder refuses any file below 1 GiB plus twice etcd's file, which is 11.6 GiB. etcd's file shrinks only in stage 5 | The reserve is 1 GiB plus etcd's content, which falls with each file. A member defragments as soon as that gives a reseed its room back |
| 19 | Segment files fill the disk to that reserve. Imports, erasures and repairs then fail, whereas today uploads stop first | The quota's shares apply to the disk too. An erasure and a repair may use the reserve, for one file at a time |
| 20 | An erasure deletes a file at once, so a backup fails if an erasure overlaps it. A thousand single erasures a day come every 86 s, and a backup of 12.8 GB takes longer | As today, the backup wins: the old file is `retired`, and the erasure reports `HeldHistoryError` |
| 21 | The snapshot's lease ends with `read_snapshot`, and it stops compaction. Held while the files are copied, it would keep minutes of history at up to 4.4 MB/s | Files get their own lease, which is taken before the snapshot |
| 22 | A `pending` entry lasts 10 minutes, but an import may take an hour (`PENDING_BLOB_TIMEOUT_SECONDS`) | Simplification 4 |
| 23 | `UploadStatus` has no `unavailable` for one row, and a gateway of an earlier release knows no new value | That row gets `STORE_FULL`, which devices retry, until the cluster's format has risen |
| 24 | The documented limit is 3 million erasures in 30 days, not a thousand a day. Each call of 10,000 devices rewrites nearly every file, so ten calls a day write 128 GB on each node | The benchmark at full size includes that. The cost is acceptable only if erasure yields to appends |

Release 0.5.0 has `ClusterFormat.RELEASE_0_5` and reads no files, so files need the next format. The resume must be refused while an earlier release is registered, although `require_cluster_format` exempts recoveries.
An erasure of an earlier release that has passed its check of the head would skip filed rows as in attack 7. So during the migration, the filer anonymizes the rows of the devices that are listed as erased.

## Simplifications

1. **A resume is an epoch that keeps the floors and the `catalog_id`.** Receipts already name their epoch, caches already follow it, and `start_epoch` already repeats erasures, records the last batches and cancels the trial.
   Three things are new: a duplicate's receipt has the epoch of its batch, a base version in the gap is `stale`, and a revision in the gap refills.
   The continuation and the jump of the sequences go. That jump would have overflowed the index's 32-bit `batch_offset`, and `read_segments` would have stopped every fold at the gap.
2. **A run covers only filed rows, and its header names their files.** It is valid exactly while those names are listed. That replaces the `store_id`, epoch, incarnation, erasure count and four batches of invariant 12.
   An erasure or a cut changes a name or a range, so that part is computed again. The shipped tables hold all unfiled rows. The price is that package G needs J, and that an external etcd keeps today's index.
3. **The writer commits twice, instead of each reader once.** The first commit stores the content under its number, and the second makes it the latest. Any writer finishes a stored version, and none reuses a stored revision.
   A surviving second commit proves that the first was committed, and a number without one is skipped. No reader writes, and nothing depends on a saved commit index.
4. **A blob's file is listed as soon as it is durable, and today's marker stays.** The catalog's committer and collector then do not change, and a head's commit compares no `start_id`.
5. **Keep the removal after 20 s.** A rebuild of 0.6 GiB is expected to meet the target of 15 s. Waiting 10 minutes for an announced node would widen an assumption of the guarantees thirtyfold, so it needs a measured miss first.
6. **File only folded batches, if the benchmark allows it.** Files then serve only retries, limits and audits, and no acknowledged upload depends on one before it is counted. A recovery needs no skipped range for a missing file.
   etcd keeps five minutes of rows: 144 MB at 12,000 uploads a second, and 660 MB in a burst of 55,000, which with the history comes close to the target of 1 GiB.

## What held

- Invariants 1, 5, 7 and 8, given the corrections above. No attack on them was found.
- Two filers, and a filer against retention.
- A holder that loses its disk between its answer and the commit, unless a commit of its `start_id` is delayed.
- Volumes that are mounted late.
- The resume's preconditions, also after etcd has removed an absent member.

## Attacks on the corrections

A second model-run review, by the builder of the segment files and the index, covered invariants 1, 2 and 10 to 14 and the migration. Invariants 1, 10 and 11 held.
`tests/aggregation/test_filing.py` suspends the filer, the eraser and a reader at each store call, which covers 25 and the earlier attacks 6 to 8.

| # | Breaks | Interleaving | Correction |
|--:|---|---|---|
| 25 | 13 | A filer reads a segment and is paused. Retention deletes the segment. An erasure finds nothing, raises no count and returns. The filer then lists a file that names the device | Both commits of the filer compare its first segment, which retention deletes before any other |
| 26 | 13, 14 | An eraser of 0.4.0 reads the head only for a segment with a hit, so a raised format does not stop its scan. It skips the filed rows and succeeds. The filer's anonymization would miss a device that is listed after a file | The commit that lists a file leaves a marker of an unknown format among the segments, and adds a field to the record of erasures. That scan fails on the first, and a rewrite on the second. The head keeps its format, and the filer anonymizes nothing |
| 27 | Promise 1 | C's holder is slow, and unfolded uploads are filed on A and B. C alone survives. Its etcd has deleted rows that it would have kept without files | A file with unfolded uploads needs every holder, unless etcd is half full. So a stopped node delays filing by one version, and the wait of 60 s goes. Simplification 6 would instead have added 900,000 rows to each restart's tail |
| 28 | Recovery | A file is on no surviving disk. By correction 9, the epoch and its repeated erasures fail for ever | A file that every holder reports as absent or damaged is lost. An epoch deletes it, and an erasure does so once its uploads have expired |
| 29 | 13 | A node runs a shard only on demand, or is no longer its aggregator. Nothing rewrites its runs | It deletes them when it unloads the shard, and at its start. A run is also rebuilt when retention deletes one of its files |
| 30 | Memory | Every run is rebuilt after a large erasure, beside the old ones, on three shards at once | One build at a time in a process, and each run replaces its predecessor at once |
| 31 | etcd's size | A migrated member defragments at half of 5.3 GiB, and never again, because that file is below half of the quota | A file above 1 GiB is also rewritten once it uses at most 512 MiB |

These parts were not needed:

| Designed | Built |
|---|---|
| One cursor over the records and the files, for an erasure | The records are scanned first and the files after them, because a batch moves only that way |
| `filed`, and a count of erasures, as two keys | One record, which each of those commits compares |
| A cut shortens a file's entry | It moves the kept batches back to the records, so an entry never changes its range |
| A run's header names its files, and is compared with the list | Its file name is a digest of theirs, and seeds its checksums. A run of other files is never opened |
| Fingerprints are merged into the last run, and a run ends after 3 hours | Neighbors of similar size are rebuilt from their files, at 0.1 µs a row. A run holds at most a twelfth of the rows |
| The control process of one elected node files, also after 10 minutes | The aggregator that appends files, by size alone, and a standby takes over after 15 s. Neither polls for it |
| A cache of each limited device's count | None. Reads have a timeout of 0.5 s for each batch |

## Attacks on confirmed exposure, backups and the resume

A further model-run review, made while those parts were built, broke three of the corrections above. The linked entries have each interleaving.

| Correction | What broke it | Now |
|---|---|---|
| Simplification 3 | Readers fetch a manifest by its number, so they would see the first commit. A publisher of 0.4.0 would stop at the taken key. The second commit can fail on the majority and succeed on an isolated leader. A repeated recovery reused its planned epoch | [Confirmed exposure](confirmed-exposure.md) |
| 15 | A declaration in the topology can collide with a committed revision. "Its etcd has exited" does not cover a supervisor that is paused before a start. The preconditions forbid the states of an interrupted resume | [The restart](resuming.md#the-restart) |
| Simplification 1 | More than three things are new: the lag across the gap, a device's tiles, a gateway's caches, a log group that lacks a folded batch, and a log that is ahead of an old control group. Kept floors counted a retry twice in the fourth case, and a lost upload read `counted` in the fifth | [The epoch](resuming.md#the-epoch) |

Corrections 4, 5 and 21 held for backups. Release 0.4.0 would have restored such a backup without its files, so [it now refuses one](backup-with-files.md).

## Attacks on the files

Another model-run review, of invariants 2 to 9 and 14 with the corrections above, made before [the files](store-files.md) were built. The corrections lost no data on paper, but these cases were wrong or open:

| Breaks | Interleaving | Correction |
|---|---|---|
| 14, and every write | Transfers in the control process need a port. Only 7419 is free, and an upgraded cluster's firewall keeps it closed | The supervisor's listener |
| 13 | A holder checks the entry just before its rename. An erasure deletes the entry and purges between the two, and the file appears afterwards | The temporary file is created before the check, and a purge deletes both names. A listing can miss both during a rename, so it is made twice |
| 13 | A holder is only paused during a purge, so it stays complete, and keeps the file until its next reading of the list | A purge that a holder missed rewrites the key that holders watch |
| 9 | "No write barrier" cannot be compared by a transaction that only reads: the client checks the barrier for writes alone | The confirming commit deletes a record that is absent |
| 9 | A volume is mounted while the empty store's member still runs. That member and the group then agree on a `store_id`, and the volume's files look foreign | Only the supervisor's decision to erase that volume's member deletes foreign files |
| 13 | No deletion during an unfinished recovery would also stop the erasures that its epoch repeats | That condition is dropped. Once the barrier is lifted, a majority has the surviving history |
| 5 | A listed file that no holder has keeps every node incomplete, and a process out of descriptors would call a good copy damaged | Only an absent file, an I/O error or a checksum counts as damage. A file is lost when every active holder says so |
| Imports | A disk with less than the reserve refuses every large blob, although 0.4.0 stored it | Such a blob is written as chunks |

| Designed | Built |
|---|---|
| A `start_id` for each holder, compared by each listing (attack 2) | A starting holder rewrites the pending records, which the listing compares anyway. A delayed rewrite can only cause a repetition |
| `files/holders`, copied from the topology by each leader (attack 3) | The writer reads the topology after its pending commit, and a holder rewrites the pending records when it learns of a change. So either the writer has the new holders, or its record was rewritten before a node departed |
| Entries by name, and a reference in each user's records, which a restore rewrites | A map from keys to files. The entry is the only reference, so any commit deletes files by a range, and a restore puts the same keys |
| A `retired` state, with timers | None. Holders delete nothing while a backup's hold exists, and a reader whose file is gone reads the entry again |
| A directory for each `store_id`, and a checksum of the page table | The name has the `store_id`, so a reader needs no record for the path. A damaged page table fails its pages |
