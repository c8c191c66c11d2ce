# A rolling reboot spread a corrupt branch page to every copy

**Found by** an independent model-run test of the store, after the rebuild had been guarded.

**Symptom.** Reading one manifest ended etcd on every node, and backups failed.

**Cause.** etcd's hash walks the leaves of its database, so a copy whose searches miss a record still equalled the others.

**Fix.** Each integrity check first reads every record of its own copy, and a rebuild reads those of the leader. A corrupt tree ends etcd, and its member is rebuilt.

**Cost.** One read of the whole store for each member and hour, and two for each rebuild.

**Test.** `test_rebuild_does_not_copy_a_tree_whose_searches_miss_a_record` in `tests/cluster/etcd/test_bit_flips.py`.
