# `store recover` promised an epoch that never started

**Found by** a model's reading of the code, after `test_log_group_that_lost_every_disk_is_recovered` had failed once under load. That run's log was not kept.

**Symptom.** A log group lost every disk, and two of its three nodes started a few seconds late. The command succeeded, but uploads stayed refused until a second one.

**Cause.** Without a majority, the command returned before its check for a lost log. A reseed of an empty disk does not mark the group for a recovery.

**Fix.** The command marks such a group, through its write barrier. **Cost.** None.

**Test.** `test_recovery_of_an_empty_log_group_continues_when_its_other_nodes_start` in `tests/cluster/etcd/test_override.py`.

**Another cause.** With three such clusters, 18 nodes, on two cores, both finished runs of the original test still failed, because a commit timed out.
