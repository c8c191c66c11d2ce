# The check of SQLite's database could end the whole node

- **Found by** a review of [that check](bug-single-node-hides-corrupt-sector.md).
- **Symptom.** With one flipped bit in the index entry of a record of the change log, the supervisor exited seconds after its start, so the node served no slate. In 15 of 600 random flips of one bit, a key was no longer UTF-8, and the check reported nothing.
- **Cause.** SQLite stores each column's type in the row. A key that became a blob, or a value that became text, raised an error that no caller expects, and any error ends the supervisor. So did a failed `stat`. The `sqlite3` module's own decoding error has no error name.
- **Fix.** Every read of SQLite takes another type for a corrupt record. The check reports an undecodable key and an unreadable path, and continues.
- **Cost.** Two type checks for each row.
- **Test.** `test_row_with_another_type_or_encoding_is_reported_as_corrupt` and `test_node_outlives_an_inaccessible_database` in `tests/cluster/test_sole_database.py`.
