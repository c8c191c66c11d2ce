# `store status` created a SQLite store under the wrong user

**Symptom**, found by a review of [an earlier fix](bug-sqlite-status-ignores-files.md). Run as root before the node's first start, the command succeeded, and left a `store.sqlite3` that only root could open.

**Cause.** It now opens the store, but lacked the other commands' check of the data directory's owner.

**Fix.** It shares that check, and opens the store as a command, without the write lock.

**Cost.** On SQLite, it must run as the node's user.

**Test.** `tests/cli/test_store_status.py`.
