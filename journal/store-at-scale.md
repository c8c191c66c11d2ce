# The store at 320M uploads

This is a design, with the corrections of [a review](store-at-scale-review.md), which also keeps what they replaced. [What is built](#what-is-built) lists the parts that exist. Figures are marked as measured, or else are calculated.
Measurements are from a shared 32-core EPYC virtual machine at a load average of 60 to 120, with etcd 3.5.30, so their times are pessimistic.

## The problem

A model-run test filled release 0.4.0 with 140M uploads. etcd held 5.3 GiB and the aggregators 12.3 GiB. An aggregator restarted in 141 s, a rolling restart stopped uploads for 256 s,
and a reboot of 30 s left two voters for 228 s. Uploads were refused from 149M. Two sale days have 320M. After a restart with one machine dead, the only way on reset every library.

One cause is common: etcd holds gigabytes of immutable rows and blobs, and each aggregator rereads them into memory.

| Target, on three nodes of 2 cores and 8 GiB | | Expected from this design |
|---|---|---|
| Uploads | 320M, 12,000 more a second, and bursts of 55,000 | 15 GB of disk a node |
| etcd's file; aggregators' memory on all nodes | 1 GiB; 4 GiB | 0.6 GiB; 3.2 GiB |
| An aggregator's restart; the longest gap in a rolling restart | 5 s; 5 s | 4 to 6 s, by the disk; one failover |
| Full redundancy after a reboot of 30 s; after a new disk | 15 s; three plain copies | 6 s; 1.4 copies |
| From the operator's command to uploads, with one machine lost | 15 s, without a reset | 13 s. This is the least certain figure |
| Backup and restore | Three plain copies each | 1.5 and 2 |

## Outline

1. **etcd stays the only source of truth.** An upload is acknowledged by the same commit as today. A **filer** later moves sealed segments into an immutable file, and replaces them in etcd by the file's digest.
2. **Large catalog blobs are such files from the start.**
3. **The index is a set of checksummed runs**, which hold 3 bytes of fingerprints for each upload. A possible match is decided by the row in the log, never by the index.
4. With little left in etcd, its rebuild, comparison and reseed take seconds, and their rules stay as they are.

## Roofline

| Quantity | Calculation | Result |
|---|---|---|
| Rows | 320M × 40 bytes, on each of three nodes | 12.8 GB a node |
| Ingestion | 12,000 or 55,000 a second × 40 bytes | 0.5 or 2.2 MB/s |
| etcd's CPU time for those bytes | Measured: 18 ms a MiB on each member. Each row is written twice, as a batch and in a sealed segment | 0.02 or 0.08 of a core |
| etcd's disk writes | Measured: 2.7 times the values | 2.6 or 12 MB/s |
| Files | Measured for 8 MiB: 16 ms to write and synchronize, 7 ms for SHA-256 and 1.5 ms for CRC-32C | 0.002 or 0.007 of a core, before TLS |
| Index, CPU time | Measured: 12 µs an upload, plus the shipped tables' 2.5 µs for the tail. The floor is two cache misses in each of 20 runs, about 1 µs if they overlap | 0.17 or 0.8 of a core, over three nodes |
| Index, disk reads | Measured: 0.06 blocks an upload, with nothing cached and 1% retries of old uploads | 730 or 3,400 a second, over three nodes |
| Index, memory | 4 bytes × 320M × 2 warm aggregators, and tails of at most 23 MB × 8 | 2.6 GiB, beside 0.6 GiB for the three processes |
| An aggregator's restart | Three shards × 320 MB, read and verified. Measured: 0.5 to 0.8 s a shard. Then at most 0.5M rows of tail a shard, at 0.7 µs, and 1 s for the process | 3.6 to 4.5 s here. A disk of 250 MB/s needs 6 s, which misses the target unless the page cache has the runs |
| etcd's content | Unfiled rows of at most 70 s, 60 s of history at 4.4 MB/s, unfolded seals, small blobs, and 1,600 to 2,800 entries | 0.6 GiB in a burst |
| A new disk | 12.8 GB from two peers, and the index built at 0.3 µs a row while they arrive | 51 s at 250 MB/s, and 72 s of CPU time on one core for the index |

## Invariants

A file's **holders** are the active nodes of its group. A copy is **durable** once its content, its name and its directory are synchronized. A holder synchronizes the directory before each answer and before it is complete, even if it already had the file.

1. **Acknowledgment.** An upload is acknowledged only by a commit of its batch in etcd. No file takes part.
2. **Coverage.** Each retained batch is in etcd or in exactly one listed file. One commit lists a file and deletes its segments. It and the rewrite of a segment each compare and change one record, and an epoch's cut lowers `filed` in it.
3. **Majority.** That commit needs durable copies on a majority of the holders. It compares the file's pending record, whose value was obtained before the topology was read and the holders were asked.
4. **Start.** A holder rewrites every pending record at each start, and whenever its directory or the topology changes. Only then does it read the list. So a file that
   counted a copy which a lost or old disk has forgotten, or one on a departed node, is either in the list that this node reads, or its writer asks again.
5. **Completeness.** A holder is complete once it has a copy of each file of such a list, with no known damage. A disk counts as rebuilt only when its member votes and it is complete.
   `store status` and the departure of another holder wait for that.
6. **Immutability.** A name is used for one content, and never again after its records are deleted. Each write has a new nonce, and the commit that creates a pending record is never repeated.
7. **Verification.** No byte of a file is used or forwarded as good before its checksum has passed. The expected digest comes from etcd, confirmed by two members.
8. **Repair.** A copy is replaced only by a verified one, through a rename. A damaged copy is kept until then, since its other pages may be the last.
9. **Deletion.** A holder deletes a file only if a commit, begun after it saw the file, shows that the store which the name identifies has no record of it and no write barrier. Its own member must not list it either, and no backup may hold files.
   A pending record is written before any holder gets the file, so the absence of both records is final.
10. **The index has no false negative.** An aggregator appends only if verified runs and its tail cover every batch after `deleted_sequence` without a gap. It recomputes what is missing, damaged or of another history.
11. **The index decides no refusal and no receipt.** A duplicate, a conflict and a rate limit each rest on rows read from the log. If such a row is unreadable, that upload gets `unavailable`, and the others of its batch go on.
12. **History.** A run covers only filed rows, and is loaded only if the log lists the very files whose digests give its name.
13. **Erasure.** When an erasure returns, no file of its shard that has an entry names the device, nor does any file on a node that answers. A node that was absent deletes those before it is complete. Each aggregator replaces its runs, with 32 bits of the device's key, from its next look at the log on.
14. **Formats.** No file is listed while a registered node cannot read it. Filing leaves records that an earlier release cannot decode, so that it stops instead of skipping rows.
15. **Declared loss.** `store resume` loses nothing if the survivors' disks are intact. If one is old, no version, revision or batch number is used twice, and no lost upload reads `counted`.

No invariant depends on a clock, except that 15 assumes of the clocks what an epoch does.

## Files

### Format

A file is `store/group-N/files/KEY.DIGEST.SIZE.STORE_ID.NONCE`, on the volume of the member that lists it. The digest is 128 bits of SHA-256. So a name suffices to verify a copy and to find its records.

| Part | Content |
|---|---|
| Content | From offset 0, so that a catalog blob is mapped as it is |
| Page table | For each 4 KiB of content, a CRC-32C that is seeded with `NAME` and the page number. A misplaced or zeroed page fails |
| Footer | The content's length as a little-endian `u64`, and the magic `SRF1` |

A whole file is checked against its digest on receipt, in a repair, in a backup and by the scrubber. A range is checked by its pages.

The content of a **segment file** is the sealed segments as etcd held them, then a directory, and then the directory's length as `u32`. For each segment, the directory has its sequences, its batch sizes, and the offsets of the
segment, its rows and its payloads. Each 64th payload has an offset too, so one row costs one or two pages of rows and of payloads. There is no new codec for rows: columns would save only 5 of 40 bytes, because 32 are random.

| Key in the file's group | Value |
|---|---|
| `files/store-id` | Random, and created with the first file. Nothing replaces it |
| `files/entries/KEY` | The listed file of that key, with the writer's metadata. Deleting this record deletes the file |
| `files/pending/NAME` | Random, while the file is being sent |
| `files/holds/ID` | Renewed while a backup runs |
| `files/change` | Random after each listing. Holders watch it |
| `shards/S/files/LAST_SEQUENCE` | First sequence, row count and `NAME` |
| `shards/S/filed` | The last filed sequence. It is apart from the head, so filing never conflicts with an append |

### Writing

1. Commit the pending record, under the writer's own comparisons. Then read the topology.
2. Send the file to every holder. Each creates a temporary file, checks that a record still exists, verifies the content and makes it durable.
3. Once a majority has answered, wait as long again for the others, and at least 1 s. A holder that was late in the last 30 s is not waited for. A writer may also require all holders.
4. Commit the entry with the writer's other writes, under the same comparisons and that of invariant 3. If the pending record was rewritten, send the file again.

The filer runs in the control process of a shard's first live aggregator node. Two filers are safe, since each compares `filed` and the shard's erasure count. A file is due at 8 MiB, or when its oldest row is 10 minutes old.
Seals stay in etcd until their batches are folded, and are then deleted: the audit decodes rows.

A blob of at least 1 MiB is the file `catalog/BLOB_NAME`. Smaller ones stay chunks, so a removal or a price change still needs only etcd. Its marker stays, so the catalog's committer and collector do not change.
A store node maps its copy. A gateway node asks for chunks as before, and the proxy reads them from the file. A blob that no majority takes is written as chunks.

SQLite has one holder, and the same code. With `external_endpoints`, nothing is filed: those nodes' disks were never promised to last. That keeps today's limits and today's index there.

### Reading, repair and deletion

A reader tries its own disk and then the other holders, with the store's hedge delay. If no holder has a name, it reads the reference again, because an erasure may have replaced it.
`ShardLog.read_segments` reads `filed` again when etcd lacks a batch. An unreadable listed file raises `StoreUnavailableError`, because an epoch cuts the log at a `MissingBatchError`. So the publisher, the audit and the quality reports do not change.

Each holder follows the list, fetches what it lacks, catalog blobs first, and scrubs every file within 6 hours. A failed checksum makes it incomplete, and starts a repair. If every copy is damaged, it combines their valid pages.
Transfers are synchronized each 4 MiB, and pause for as long as a slow `fsync` took, so that they do not stall etcd's log.

A holder deletes a copy within a minute of its entry, or at once when an erasure asks. It also deletes a pending record after 10 minutes and a hold after 2, unless they have changed.

A holder reserves 1 GiB plus etcd's content, for a defragmentation and a reseed, and 2 GiB more from segment files. Rows then stay in etcd, whose quota refuses uploads as it does today.
An erasure, a repair and the fetch of a listed blob may use the reserve down to 256 MiB.

### Changes of the nodes

A leaving node stops being a holder, but serves its copies. It departs once each remaining holder is complete by a list that it read after it learned of the change.
A cluster that grows from three to five tolerates two bad disks once all five are complete, which `store status` shows.

## The index

The aggregator asks two things of a new upload: whether the log has it, and how many recent uploads its device has. Nearly every device has some, so a filter by device would send every upload to the disk.
But an **upper bound** on the count is enough to accept, and an honest device is below its limit.

`python -m benchmarks.alternatives.disk_indexes KIND DIRECTORY` measures one shard of 80M uploads. Each row is one run, in batches of 450 with 1% retries, and every verdict is checked.
"Cold" drops the page cache before each batch. A node has 240M entries and about 5 GiB of page cache, so the three larger indexes would be cold for half of their reads or more.

| Index | Memory, bytes each | Disk, bytes each | Cold start | CPU µs, warm | CPU µs, cold | Blocks read, cold | Blocks dirtied, cold | Build, µs each |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The shipped tables ([earlier figures](deduplication-index.md)) | 44 | 0 | A reread of the log | 2.5 | | | | 0.3 |
| Those tables, checkpointed and mapped | 0 | 44 | 7.1 s | 7.4 | 2,191 | 42 | 0 | 0.4 |
| SQLite | 0 | 30 | 0.02 s, unverified | 79 | 214 | 3.9 | 2.1 | 3.2 |
| LMDB | 0 | 34 | 0.00 s, unverified | 73 | 152 | 2.2 | 2.9 | 1.3 |
| Runs with 16 bits | 3.0 | 7 | 0.4 s | 12 | 61 | 0.66 | 0 | 0.3 |
| **Runs with 24 bits**, twice | 3.9 | 8 | 0.5, 0.8 s | 12, 11 | 13, 16 | 0.06 | 0 | 0.3 |
| Runs with 32 bits | 5.0 | 9 | 0.5 s | 8 | 11 | 0.02 | 0 | 0.3 |

A checkpoint is the smallest change, but it must either stay in memory, 26 GiB in all, or read 42 blocks an upload. A B-tree needs 12,000 × 2 × 2 random writes a second, 200 MB/s, and neither library checksums its pages,
so a damaged one could count an upload twice. With 32 bits, the runs and the processes would take 3.8 of the 4 GiB. The prototype's figures omit the tail, which the roofline adds.
The runs are four times as slow as the tables in memory, because NumPy makes 15 calls for each of 20 runs. A Numba kernel could close most of that, but 0.17 of a core does not call for one.

A **run** covers up to 2²² consecutive rows, and is local to a node: `index/SHARD/FIRST-LAST`, in the file format above.

| Part | Content | In memory |
|---|---|---|
| Header | Format, the name and the sequences of each file that it covers, and a random salt | Yes |
| Batches | Each batch's first row number, as `u32` | Yes |
| Buckets | 2²⁰ + 1 offsets, as `u32`, by 20 bits of the salted device key. A smaller shard uses fewer | Yes |
| Fingerprints | 24 bits a row: 12 more of the device, 11 of `upload_id`, and whether it is a comparison | Yes |
| Erased rows | The rows that `anonymize_row` left, with their sequences | Yes |
| Row numbers | `u32` for each fingerprint | No |

The resident parts are read and verified once, and not mapped, so later damage to the disk cannot reach them. Unfiled rows, and the newest filed ones, are in the shipped hash tables. At 2¹⁹ filed rows, a thread merges those into the last run, which needs only
fingerprints, because the buckets are the same. Runs are renamed into place without `fsync`.

An upload reads rows if a fingerprint equals its own apart from the comparison's bit, if its bound plus the device's rows in this batch exceeds a quota, or if it is a comparison and its device may have another in the round. The rows then become the `Matches` that `classify_uploads` takes today, so its rules and its property test stay.
Reads run in threads, before the classification. If a row is unreadable, its upload gets `STORE_FULL` until every gateway knows a verdict for that. When an erasure or a cut replaces a file, that part of the run is computed again.

A run that straddles a quota's boundary counts as wholly inside it. With 1M uploads in one run, that made the prototype read for every upload. So a run also ends after 3 hours of versions, which gives a small shard at most 16 runs.
A device at its limit costs 8 reads an attempt, so its verified count is cached until the next version. A retry is still looked up. A hostile device can force only such reads, at the rate that the gateway allows it.

Two salted fingerprints and a bucket are 32 bits of a device's key, which identify it. So an erasure rewrites the run without that entry. Until then the verdicts are the same, because the row that is read is the anonymized one.

## Backups, restores, audits and erasures

| Operation | Design |
|---|---|
| Backup and restore | Still one file: the SQLite file of today, followed by the listed files. See [that entry](backup-with-files.md) |
| Audit | Unchanged, through `read_segments` |
| Erasure | Replaces the barrier, scans the shard's files (3.2 GB, about 6 s) and its rows in etcd with one cursor that allows no gap, and deletes the shard's `pending` entries. Each affected file is rewritten and exchanged in a commit that raises the erasure count. It then waits for the running holders to drop old files and runs. A backup in progress gives today's error |

An erased row costs up to 8 MiB of writes instead of 256 KiB. One call never costs more than a copy of the log, so the documented 100,000 devices a day cost 128 GB a node in ten calls. Erasure therefore yields to appends.
Punching holes would be cheaper, but then a name would have two contents, and a repair could bring the device back.

## An intact member catches up

A member is removed after 20 s of absence, so that the others can restart without it. Its return then cost a copy of everything. With files, a rebuild copies only etcd, and keeps the files and the runs.

That should meet the target. Waiting 10 minutes for a node that announced its stop would save the copy, but if it never returned, a crash within that time would stop the store. So that needs a measured miss first.

## Leadership leaves a slow disk

See [slow-disk-leader.md](slow-disk-leader.md).

## Resuming after a declared loss

`splitrank store resume --lost NODE...` replaces `store recover` where only a minority is lost. Nothing can resume by itself there: [the proof](bug-restart-needs-every-node.md) stands.
The declaration supplies the missing fact. The lost disks are the tolerated bad ones, so the others are taken to be intact.

| Precondition | Reason |
|---|---|
| The declared nodes are a minority of each group's nodes, and include no quorum of any voter list that a survivor records | Every acknowledged write, and every listed file, is then on a survivor |
| Every other node answers, and no surviving voter is damaged, empty or rebuilding. | It would be one more bad disk. The command then names `store recover` |
| No declared node answers, and the outage is the one in which the command began | As for the override |
| No store node runs an earlier release | Its aggregator would give a duplicate the wrong epoch |

The survivors stop, the most recent log is reseeded whole, and an epoch starts that keeps the floors and the `catalog_id`. With intact survivors nothing real is in its gaps, so nothing is lost or reset. [That entry](resuming.md) has the steps.
Starting both survivors on private ports would save the rebuild, but a declared node that still ran could then serve clients before the fence.

### Confirmed exposure

One number can still have two contents: the surviving log may end with an uncommitted version or catalog head, which a lost and an old disk had replaced. [The disks equal](bug-replaced-batch-reads-counted.md) those after a
committed one, which must stay. For a resume that would be a wrong library, so the disks must be made to differ.

A writer therefore commits twice, and the first commit binds the number to its content. [That entry](confirmed-exposure.md) has the design as built. Uploads need no such commit, because their tags cover this.

## Migration

A full store of 0.4.0 needs no converter, because filing is an ordinary background task, and its backlog is just long.

| Stage | State | If it is interrupted |
|---|---|---|
| 1. Nodes are upgraded in turn | Nothing new is in etcd. Each aggregator reads the log into the shipped tables, in about 141 s at 140M. It is not ready until then, so its partner serves | A node can go back to its earlier release |
| 2. The last registered node runs the new release | The cluster's format rises. Holders register, and each head's format rises | Each is one commit. There is no way back but a backup |
| 3. The backlog is filed, oldest first, at up to 30 MB/s | 5.3 GiB take 3 minutes, and runs replace the tables. The filer anonymizes the devices that are listed as erased, because an earlier release's erasure would skip filed rows. Deletions work at the quota. The two small writes for each file use the share that is reserved from uploads | Each file is one commit. A `pending` entry is collected |
| 4. Chunks of large blobs are filed | The blob's name and the head stay the same, and a reader that misses a chunk finds the file under the blob's name. Every holder must take it | The same |
| 5. Members defragment one at a time, after the leader has moved away | The file shrinks. The rule that waits for half of the quota also applies above 1 GiB | etcd renames the new file |

The disk needs the files beside the old database, and the reserve, which falls with each file. The manual's free space of twice the data covers that. A store that refuses uploads accepts them again early in stage 3.
A 0.4.0 aggregator may answer slowly while its partner loads, but no stage stops both.

## Failures

| Failure | Result | Invariant |
|---|---|---|
| The filer dies or is paused at any step | The rows are still in etcd. Its late commit fails on `filed`, the erasure count or the deleted entry | 2, 9 |
| Power fails during a transfer | A temporary file, which the next start deletes. No answer was given | 3 |
| A holder answers, and then loses or rolls back its disk before the commit | If it has restarted, the writer asks again. Otherwise it finds the file in its list | 3, 4 |
| A disk returns empty or old | It fetches what it lacks, deletes what is gone, and is incomplete until then | 4, 5, 9 |
| A copy is corrupt, truncated or missing | The reader takes another, and the holder repairs it | 7, 8 |
| A file is on A and B, A is down and C has just returned | C fetches it from B. If B's copy is also corrupt, reads of it wait for A | 5, 11 |
| A copy of etcd is corrupt, and hides an entry | A second member must confirm the read, so nothing is deleted | 7, 9 |
| All nodes start without their volumes, and these are mounted later | The empty store has another `store_id`, so it deletes nothing. Foreign files are deleted only when their member is erased for a rebuild | 9 |
| A run is corrupt, half-written, old, or from another node's history | It is recomputed, or extended from the log | 10, 12 |
| A disk is full | That holder is incomplete, and a majority goes on. With two, rows stay in etcd until its quota. An aggregator keeps unsaved runs in memory | 1 |
| A disk is slow | It loses the leadership, and delays filing by at most 60 s | |
| An erasure races a filer, another erasure or retention | One commit wins, and the other reads again | 2, 13 |
| A backup races retention or an erasure | Its lease keeps the files, and the erasure must be repeated. If the lease expires, the backup fails and writes nothing | 9 |
| A declared node returns | It is refused. Its member has an older generation | 15 |
| The resume is interrupted | The declaration and the plan are durable, so the nodes finish it without the command | 15 |
| **A majority of the disks is lost** | The survivor may list a file that it never received, which etcd alone could not do. It was absent or slow then, so this is rare. The holders fetch from every node that is left. The epoch cuts the log before a missing unfolded file, so those uploads are `lost`. `store status` names a missing blob, which needs a restore. Filing only folded batches would remove the first case, if 1 GiB holds five minutes of a burst | |

## Store traffic

`python -m benchmarks.store_traffic` measured an idle cluster of three nodes: 168 range reads, 12 status requests, 7.5 new watches, 3 member lists and 7 Raft entries a second. Each read goes to two members.
A model-run profile of four loaded nodes on etcd 3.4 had 20 commits a second, of which 8 were uploads, beside 105 reads and 63 empty writes. A prototype that shared one read among a process's watches cut
those reads from 46 to 16 a second, and the CPU time of everything but the workers by 9% to 23%, or 26% with etcd 3.5.

Files must not add polling, and the rest should fall to one reader for each node:

| Source, for each node | Idle, a second | At 12,000 uploads a second |
|---|---|---|
| One confirmed transaction in the follower process, which reads every followed key and the membership, and serves all the node's processes | 2.5, the rate that the freshness lease needs | The same |
| Watches, one long-lived stream, as hints only | 0 | 0 |
| Heartbeat and report, in one commit | 1 | 1 |
| The member's probe, status and member list | 0.5 each. Each runs at today's rate only without a leader or during a change | The same |
| Appends | 0 | 9 commits, each with one confirming read |
| Seals; the standby's catch-up | 0; none while the head is unchanged | 0.6 commits; 0.8 reads |
| Files: two commits each, and one key in the shared read that shows a change of the list | 0 | 0.06 commits |
| **Requests to etcd** | **9, against 66 measured** | **30** |

## Alternatives

| Option | Evidence | Verdict |
|---|---|---|
| Keep rows in etcd, and raise the quota | Measured for 8 MiB: 467 ms, and 148 ms of CPU time on each member, against 16 ms for one synchronized file. Every rebuild, hash and defragmentation covers all of it | The present problem |
| More log groups | 12.8 GB at 70% of 8 GiB needs three groups, and the 1 GiB target thirteen, of six at most. Three nodes still hold every byte, so the rebuild, the reread and the memory are the same. Each group adds a process, its probes and its elections to every node | It divides storage only among more than five nodes. It stays, and each group has its own files |
| SeaweedFS 4.18, as an existing object store | Measured with one master and three volume servers: 210 ms for 8 MiB, and 122 to 193 MiB for each process. With three copies and one server down, it refused writes: `No writable volumes`. With two copies it accepted them | Two more servers a node, a second consensus and a second set of recovery procedures. Its writes need every replica, so surviving an outage means two copies always |
| MinIO, Garage or Ceph | Not run | A further server each, and the proof about old disks would have to be redone for it |
| The shop's S3 bucket, as an option | Not run. It would replace invariants 3 to 5 and 8, and cost a network round trip for each verified row | It fits behind `FileStore`, and is the right answer for an external etcd. It cannot be the default |
| Acknowledge from files, with only digests in etcd | Two synchronous rounds for each batch, to save 0.02 of a core | Rejected. It would also put files under the first promise's commit point |
| Erasure coding | Three nodes could store 1.5 copies, but could not write with one down | Rejected |
| Forget uploads sooner | Retries are promised for two days | A weaker promise |

## Work packages

Packages on one line are independent. Each lands with its tests, and changes no behaviour until the one that uses it does.

| Order | Package | Modules | Needs |
|---|---|---|---|
| 1 | A. The file format, and a directory of copies | `files/format.py`, `files/directory.py` | |
| 1 | B. Virtual disks, and the file checker | `simulation/virtual/disks.py`, `simulation/scenarios/file_invariants.py` | |
| 1 | C. An epoch that keeps the floors and the libraries | `aggregation/{log,shard}.py`, `admin/epochs.py`, `versions/`, the catalog's history | |
| 1 | D. Confirmed exposure | `versions/`, the catalog's committer, `admin/epochs.py` | |
| 1 | E. One reader for each node | `store/relay.py`, `cluster/control.py`, `cluster/announcer.py` | |
| 2 | F. `FileStore`: `put_file`, `read_range`, `purge_files`. Holders, repair, scrubbing, deletion and completeness | `files/entries.py`, `files/client.py`, `files/{keeper,maintenance}.py`, `cluster/etcd/{status,evictions}.py`. They run in the supervisor | A |
| 2 | H. `store resume` | `cluster/etcd/{decision_table,recovery}.py` | C, D |
| 3 | I. Backup and restore with files | `admin/backup.py`, `admin/backup_file.py` | F |
| 3 | J. Segment files, the filer and their erasure | `aggregation/{segment_files,filer,erasure,log}.py` | F; I before it is switched on |
| 3 | K. Blobs as files | `catalog/blobs.py`, `cluster/chunk_sharing.py` | F; I before it is switched on |
| 4 | G. Runs, and `ShardLog.read_rows` | `aggregation/index/{runs,tail,lookup}.py`, `aggregation/shard.py` | J |
| 5 | L. The migration test, and the benchmark at full size, with erasures | `tests/upgrade/`, `benchmarks/` | All |

J meets the targets for etcd's size and for redundancy, and G then meets those for memory and restarts. Until G, memory still bounds the uploads.

## The seeded simulation

The simulation runs the real supervisors and processes, so it runs this code too. Today its files are plain, and every write survives. Package B routes `files/directory.py` through a virtual disk,
which knows what was synchronized. Each seed draws tiny limits: files of 1 to 20 batches, runs of 8 to 64 rows, fingerprints of 1 to 24 bits, and blobs that are all files. Short fingerprints make every path of verification common.

| Fault | Model |
|---|---|
| Power loss | Each unsynchronized write, rename and deletion is kept, dropped or torn, independently |
| Lost and old disks | As today, with files and runs. Also only the files, only the runs or only etcd |
| Corruption | A flipped bit, a zeroed or exchanged page, a truncation, or another file's content. It counts toward the minority until it is repaired. Runs are damaged without any limit |
| Full and slow disks | `ENOSPC` or a delay at any call. The simulation lacks both today |
| Pauses | The present suspension at a random await, for filers, erasers, backups and the resume |
| Declared loss | With intact survivors, where the checker allows no loss and no reset; and with an old one, where it allows loss but no reuse |
| Upgrades | A node that registers with the earlier format, and returns at any time |

The checker reads the disks, not the product's reports. After each commit and each fault, every listed file must have a durable valid copy on a majority of the disks, counting those that are still within the fault budget as holders.
After healing, every holder must have exactly the listed files, and no byte of any disk may name an erased device. The present ledger already checks that each acknowledged upload is counted once.

Each invariant gets a planted defect that some seed among the first 50 must find: no `fsync`, no rewrite of pending records, a deletion without the `store_id`, an unverified run, a run of a replaced file, a missing range, and a single commit of a version. So does each attack of the review.
Property tests compare the runs with the shipped index, verdict for verdict. Real ext4 images cover power loss and full disks, and a real 0.4.0 covers the migration.

## What is built

- [A reseed works on a copy](bug-reseed-destroys-last-copy.md), which the resume needs.
- [Leadership leaves a slow disk](slow-disk-leader.md).
- [A hung etcd restarts without the operator](bug-override-in-seed-751.md).
- [Readiness waits for the aggregator](bug-ready-before-aggregator.md).
- [Confirmed exposure](confirmed-exposure.md), package D.
- [One reader for each node](shared-reads.md), package E.
- [Backups with files](backup-with-files.md), package I.
- [`store resume` and its epoch](resuming.md), packages C and H.
- [Files, their holders and blobs as files](store-files.md), with virtual disks and the checker: packages A, B, F and K.
- [Segment files, the runs and the migration](segment-files.md): packages J, G and L. They differ from the text above as [the second review](store-at-scale-review.md#attacks-on-the-corrections) lists.
