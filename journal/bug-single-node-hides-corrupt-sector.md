# A single node neither repaired nor reported a corrupt sector of its database

- **Found by** a review of [the scrubber's fix](bug-scrub-reads-page-cache.md).
- **Symptom.** The page cache had the only valid copy of a page, and the machine's next restart lost it. etcd's only voter logged that. On SQLite, nothing looked.
- **Cause.** The only repair was a rebuild from other nodes. A process that closes a descriptor of SQLite's file loses its locks, so the process with the files' scrubber could not read it.
- **Fix.** The supervisor, which has no connection, compares SQLite's files with the device, and then verifies every record. On both backends, it has the kernel write a differing part back from the page cache, and compares again.
  What remains is a warning of `splitrank status`, and fails `store status`.
- **Cost.** SQLite's database is read three times each hour, once from the device.
- **Limits.** The repair needs Linux 5.14 and a page that is still cached. Otherwise there is only the report. The cached copy [must pass its checksums](bug-repair-overwrites-valid-disk.md).
- **Test.** `test_sole_copy_is_rewritten_from_the_page_cache` in `tests/files/test_real_disks.py`, on a loop device with a power loss, and `tests/cluster/test_sole_database.py`.

| Way to rewrite a page | Result |
|---|---|
| Read it and write it | Rejected: it would undo a write of the database in between |
| Stop the database, and copy its file | Rejected: an outage, and every process and command has its own connection to SQLite |
| `VACUUM`, or a defragmentation | Rejected: it needs space for a copy, and covers neither write-ahead log |
| `MADV_POPULATE_WRITE` on a shared mapping, and `fsync` | Chosen: it marks the pages dirty without storing a byte |
