# One disk from before a restore blocked a restart

**Found by** an independent model-run test of the store, as a lead.

**Symptom.** All nodes stopped, and one returned with a disk from before the last restore. Every node waited until the operator erased it.

**Cause.** Logs of two etcd clusters cannot be ranked, and nothing showed which cluster was the later one.

**Fix.** A voter mark has its time and the node's saved epoch. A disk counts as lost if a majority of the nodes has marks of one other cluster that are later by both.

**Rejected.** The majority alone: a node that missed the restore and one old disk would erase the only current copy.

**Failed attempt.** At first only the time decided. An independent model-run review created a cluster under clocks that were an hour ahead, and two of its disks then replaced the current one.

**Cost.** None.

**Test.** `test_group_restarts_although_one_disk_predates_its_restore` in `tests/cluster/etcd/test_forks.py`, and
`test_disks_from_before_a_restore_are_given_up_only_for_a_later_majority` in `test_decision_table.py`.
