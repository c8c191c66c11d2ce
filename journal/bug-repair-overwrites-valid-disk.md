# A single node wrote a corrupt page cache over its valid disk

- **Found by** a review of [the repair of sectors](bug-single-node-hides-corrupt-sector.md).
- **Symptom.** A loop device returned one flipped bit once, and the page cache kept it. Within 25 s, the node had written it to the disk. On etcd, `store status` then succeeded, and after a power loss no member could start. On SQLite, a record was corrupt for good. A flipped bit in memory has the same effect.
- **Cause.** A difference shows only that one side is corrupt, and the repair always took the cache for the valid one.
- **Fix.** Before a rewrite, the cached copy must pass its checksums: every record of the database, or the CRC-32C of etcd's log segment or snapshot file. Otherwise the disk stays as it is, and `store status` asks for a restart of the machine. After that restart, both backends were whole.
- **Cost.** Two more reads of a file that differs. None otherwise.
- **Limits.** The records' checksums do not cover free pages, overwritten values or superseded frames of SQLite's log. A database with one corrupt record has no other sector repaired. If the cached tree of etcd's database is corrupt, the check makes etcd exit.
- **Test.** `test_corrupt_page_cache_is_not_written_over_a_valid_disk` in `tests/cluster/test_sole_database.py`.
