# A SQLite node that restarted on a full disk served no slates

**Found by** an independent model-run test of the operator's tools.

**Cause.** Every connection wrote `user_version`, in order to synchronize the write-ahead log. So every read failed.

**Fix.** The connection synchronizes that file directly.

**Cost.** None.

**Test.** `tests/store/test_sqlite_full_disk.py`.
