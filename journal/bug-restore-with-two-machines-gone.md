# No restore was possible once two of three machines were gone

**Found by** an independent model-run test of the operator's tools.

**Cause.** Empty nodes ignored `store recover` unless a majority answered, and `store replace-node` needs a running store.

**Fix.** With the override, one of the remaining nodes creates a group behind the write barrier. It accepts changes of the nodes, and other writes once a majority has joined.

**Cost.** None.

**Test.** `test_one_empty_node_forms_a_group_that_refuses_writes_until_others_join` in `tests/cluster/etcd/test_availability.py`.
