# The store asked for an override in seed 751

- **Found by** the seeded simulation, on 6ceb40f7.
- **Symptom.** After a recovery and two changes of the nodes, the store asked for `store recover`, although no machine but the lost one had stopped.
- **Cause.** While one machine was lost, the supervisor killed a paused etcd on another. It restarted an etcd without a decision only within 2.5 s of its last status, which a hung one never meets. The decision table then had to assume an old disk.
- **Fix.** While etcd does not answer, the supervisor follows its log instead, about once a second. The restart needs an unbroken chain of observations at most 2.5 s apart, in which the log's position never fell.
  That is the evidence on which a crash was already restarted. It also covers a second exit before the restarted etcd has answered.
- **Rejected.** Trusting any etcd that the supervisor killed itself: its files may have been replaced during the 12 s. And adding pauses to the faults after which the checker allows an override.
- **Limit.** If the supervisor was paused too, or the machine restarted, [no proof is possible](bug-restart-needs-every-node.md), and the store waits.
- **Cost.** One scan of the last log segment a second, while a silent etcd still appends.
- **Test.** `test_watched_etcd_restarts_without_a_lost_machine_only_on_the_same_log` in `tests/simulation/test_virtual_faults.py`. It replaces the test of the seed, whose race moves with any change of the schedule.
  On the sources of 0.4.0, the seed fails without this fix and passes with it.
