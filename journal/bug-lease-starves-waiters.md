# A busy node could keep the catalog's lease from the others

- **Found by** two independent model-run tests of clients' histories, as a lead.
- **Symptom.** On five starved nodes whose commits took 3 to 4 s, two nodes confirmed no catalog change for 120 s while the others did. A recall could wait as long.
- **Cause.** Whoever committed first after a release got the lease. A waiter needs a watch event and a read first, so the process that had just released it won.
  Of two clients that took a lease in a loop on three etcd members, one got it 71 times in 15 s, and the other never.
- **Not reproduced** through the admin API of three healthy nodes: beside six streams of large changes, another node's removals took at most 2 s, because a
  node works outside the lease between its commits. So the lease is the likely cause of the symptom, and not a demonstrated one.
- **Fix.** Waiters append themselves to a queue beside the lease, and take it in that order. One that does not take a free lease within a second is skipped.
- **Cost.** One more commit for each wait, and up to a second after a waiter was cancelled or killed. Nodes of 0.3.0 ignore the queue, so the order holds only after the upgrade.
  In a model-run review, three upgraded nodes confirmed 11, 11 and 13 concurrent changes in 15 s.
- **Test.** `test_busy_holder_of_a_lease_does_not_starve_other_clients` in `tests/store/test_contract.py`.
