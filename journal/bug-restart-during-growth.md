# A restart during a growth waited for a machine that had been removed

**Found by** an independent model-run test of the store.

**Symptom.** After one lost machine, `replace-node` and two `add-node`, a restart of one of the two voters asked for `--accept-data-loss`.

**Cause.** Two recorded voters are a minority of five, so the decision table required an answer from every node, including the lost one.

**Fix.** A removed node that no disk lists is not required if two voters answer with their logs. One voter is not enough: its disk may predate a growth.

**Cost.** None.

**Test.** `test_restart_during_a_growth_that_follows_a_lost_machine` in `tests/cluster/etcd/test_availability.py`.

That test failed on busy cores. It polled the machine's process list, which blocked the event loop of its five supervisors until their requests timed out. It also took the
message of a node that had started before its peers for a final decision. It now waits for a commit, which needs the restarted voter. So does
`test_graceful_shutdown_of_four_nodes_after_a_lost_fifth`, which had the same race.
