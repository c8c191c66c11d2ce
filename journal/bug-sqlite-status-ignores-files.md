# On SQLite, `store status` ignored files, and `status` advised a restore

**Symptom**, found by independent tests of the store and of the operator's tools. With a file of uploads missing, `store status` succeeded. The warning advised a restore, which loses more than `store recover`.

**Cause.** The command skipped every check without etcd, and the warning was a fixed text.

**Fix.** The command runs the holder's verification and repair, and the checks of recovery and aggregators. On both backends, a holder names the remedy for the kind of file, once every holder has answered that it has no valid copy. The metric of incomplete members covers SQLite.

**Cost.** On SQLite, the command reads every file, and fails while the node of a store with versions is stopped.

**Test.** `tests/admin/test_lost_files.py` and `tests/files/test_scrubbing.py`.
