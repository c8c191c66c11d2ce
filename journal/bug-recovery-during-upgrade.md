# A recovery through a node of 0.2.0 started no epoch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `store recover` succeeded in a mixed cluster, and a lost upload read `counted`.

**Cause.** A supervisor of 0.2.0 obeys the override without marking the group as recovered.

**Fix.** The command refuses while a waiting node reports no `outage_id`, and names that node. Fencing after the override was rejected, because it leaves a
window for writes.

**The original script.** `recovery_during_upgrade_skips_epoch.py` expects the command to succeed, so it fails its setup. Its own report proposed this refusal.
A model that wrote none of the fix ran a copy that follows the error's instruction. The refusal named `node-2`, and both nodes still waited 15 s later. With that node upgraded,
the command succeeded, the next version was 100,058, and the upload read `lost`. The script is at fault, and the promise holds.

**Cost.** The node must be upgraded during the outage. **Test.** `test_node_of_a_release_without_epochs_is_not_overridden` in `tests/cluster/etcd/test_override.py`.
