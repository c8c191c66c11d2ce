# Backups with the store's files

**Problem.** Sealed uploads and large catalog blobs [leave etcd](store-at-scale.md), so a snapshot of the records no longer holds them. A backup must stay one file, and it and its restore should each take at most three plain copies of the data.

**Design.** The contents of the listed files follow the SQLite database, in the order of their entries. The database's header gives its length and each entry gives a size, so there is no table of offsets.
A backup without files has the earlier format. One with files has its summary under another key, so release 0.4.0 refuses it instead of restoring a store with gaps.

| Step | How | Passes over the data |
|---|---|---|
| Hold | A record in each group stops the deletion of copies, from before the snapshots until the files are copied. It keeps none of etcd's history | |
| Copy | Four threads read this node's copies, and check only the digest. A copy that fails is read through `FileStore`, from any holder | One read and one write |
| Trial restore | Verifies each digest, and then reads the files in place, so it needs space only for the records and the catalog's cache | One read |
| Restore | Verifies every digest before it changes the store, and then writes each file by the ordinary steps, under a new name. It retries a file for 30 s | Two reads, and a write on each node |

| Option | Why not |
|---|---|
| Files as SQLite records | Each byte would be written to the write-ahead log and to the database, and both again in the trial |
| A directory, or a tar archive | Operators' scripts copy one file, and earlier backups are SQLite files that are read in place |
| File an earlier release's rows while they are restored, as first designed | They fitted in etcd when they were backed up, and the quota is checked first. The filer then moves them, as after an upgrade |

**Measured** with `python -m benchmarks.backup --node-count 1`, for 2 GiB in files of 8 MiB on three cores of a shared machine: a copy took 2.8 s, the backup 2.8 s and the restore 5.8 s.

With three etcd nodes and the command on the same three cores, 1 GiB took 1.4 s to copy, 1.6 and 2.2 s to back up, and 15.2 and 17.6 s to restore. That is 3.6 and 4.2 copies for each node, **which misses the target of 3**.
The cores were the limit: the command used 6.9 s of CPU time, each receiving supervisor 5.8 s, etcd 8.9 s and the other processes 10 s. Nodes with their own cores were not measured.
[A later entry](file-transfer-speed.md) has those, a profile and the changes since.
