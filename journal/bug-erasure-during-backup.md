# An erasure during a backup succeeded while the identifiers stayed readable

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** `device erase` exited with 0, but etcd returned the device's identifier at an earlier revision, until the first compaction after the backup.
- **Cause.** A backup holds the compaction, and `reclaim_space` then returned as if it had compacted.
- **Fix.** It returns whether it did. The erasure fails otherwise, and says when to repeat it. A restore or recovery, which repeats erasures, does not wait for a killed backup's hold.
- **Rejected.** Compacting regardless, because frequent erasures would then prevent every backup.
- **Cost.** An erasure fails during a backup, and for two minutes after one was killed. The uploads are unlinked and refused nevertheless.
- **Test.** `test_erasure_fails_while_a_backup_keeps_the_old_values` in `tests/store/test_history.py`.
