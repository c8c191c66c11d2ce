# A log group that was lost before its first fold reused receipts

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `store recover` started no epoch, and an upload that no disk held read `counted`.

**Cause.** A loss was detected only as a log behind the latest version's `log_ends`, which were still 0.

**Fix.** Before its first append, an aggregator registers the log group's incarnation in the control group. After a mismatch it refuses uploads,
`store status` fails, and `store recover` starts an epoch.

**Cost.** One commit for each shard and epoch. **Test.** `test_log_group_that_is_erased_before_its_first_fold_issues_no_receipt` in `tests/admin/test_epochs.py`.
