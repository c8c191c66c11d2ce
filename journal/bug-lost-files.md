# A file that no node can read

Both cases are beyond the assumption that only a minority of the disks fails, but one bad sector causes them on a single node. The only remedy was a restore, which also loses
everything since the backup, and a cluster in this state cannot make a new one.

## A segment file

**Problem.** With one page damaged in every copy and the file's run gone, backups failed and the shard never loaded. `store recover` found a leader and printed that the store accepts writes.
An epoch deletes lost files, but none started, and it reads only the first page of each file.

| Option | Result |
|---|---|
| The aggregator skips the file | Rejected. A retry of one of its uploads would be counted twice |
| A node starts the epoch by itself | Rejected. Volumes that are not mounted look like lost files, and the loss is the operator's decision |
| Each epoch reads every file whole | Rejected. It adds about 6 s a shard at full size to the outage of each recovery, and still starts no epoch |
| The command deletes the file, and then requires an epoch | Rejected. Between the two commits, a log with a gap could take retries, and an interrupted command would leave it so |
| The command reads every file once the store accepts writes. One commit deletes a lost file and fences its group | Chosen. An expired file is deleted without an epoch |

The command also runs that epoch, because a node on SQLite runs none. A file whose only valid copy may be on a silent node is left alone.
`tests/admin/test_lost_files.py` has a counted and an uncounted file, a log group and a single node. The command's longer reading was not timed at full size.

## A catalog blob

**Problem.** An import compares the file with the live catalog, so it failed on the lost blob, as every other change did.

| Option | Result |
|---|---|
| Any import replaces such a catalog | Rejected. A file without prices or stock keeps the stored ones, so a nightly import would list sold-out items without anyone's decision |
| Commit an empty catalog, and import as usual | Rejected. A gateway that still holds the catalog would serve nothing meanwhile |
| Rebuild a lost index from the source, or upload a node's cached copy again | Not built. Each covers only some of the blobs |
| `--accept-data-loss` builds new snapshots as a first import does | Chosen. With an intact catalog, the option changes nothing |

It keeps the recalls, and the feature spaces so that the served version stays valid. Their blobs are records unless they exceed 1 MiB: the encoder of 3,000 items had 94 kB. If one of them is lost, only a restore helps.
A process that has the blob in memory still accepts changes, and one of those makes the import fail instead of being overwritten.

By hand on three nodes, with the source and index snapshots deleted from every disk, all gateways served the new catalog. But backups and `store status` kept failing on the replaced
files until garbage collection, so the import now deletes the lost ones.

## One bad sector on a single node

A sole holder's copy now has [parity](../src/splitrank/files/parity.py). Any reader rebuilds one damaged or unreadable page from it, or a run of 16, and the scrubber then rewrites the copy. `tests/files/test_parity.py` shows it.

| Option | Result |
|---|---|
| A second copy | Rejected: twice the space and the writes |
| Parity in a second file | Rejected: an erasure would have to find its orphans, and a small file's parity is its content |
| Parity after the content, within the checksummed length | Chosen: 6.6% more bytes, and up to three pages for a small file. 0.5.0 reads such a copy |

**What remains.** Copies from before the upgrade have no parity until they are replaced. A file that is deleted, or damaged beyond its parity on every disk, is lost, and needs the commands above.
They cannot run by themselves, because a volume that is not mounted looks the same. A lost encoder still needs a restore: rebuilding it would start a new feature space without the served one, which was not attempted.
