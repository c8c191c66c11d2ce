# A restore ignored the quota

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A backup of 737 MB filled a store with a quota of 100 MB, and failed with an error that named no setting. So did each repetition.

**Cause.** Nothing compared the backup's size with the quota, which the saved files may have from before it was raised.

**Fix.** The verification adds up each group's bytes, and refuses before the first write if they exceed the quota.

**Cost.** A backup that fitted only into etcd's margin above the quota is refused too.

**Test.** `test_backup_above_the_quota_is_refused_before_any_write` in `tests/admin/test_backup.py`.
