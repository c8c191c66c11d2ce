# One start without the data volumes led to the erasure of every copy

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All three nodes started before their volumes were mounted, and formed an empty group. The operator mounted each volume in a rolling restart.
Each node erased its intact store to join the empty group, while `store status` succeeded.

**Cause.** A node gave up a disk for any other etcd cluster in which it had voted, assuming that a restore had created it.

**Fix.** A disk that has voted in another etcd cluster is erased only if the running store has published a later epoch than the disk's. The systemd unit
requires the data directory's mount, and `splitrank status` says that the empty cluster has had versions.

**Rejected.** Refusing to form a group while `secrets/epoch` exists: a restore begins in the same state, and machines that also lost their secrets would stay unprotected.

An independent model-run review found two gaps. If a volume was mounted under a running node, its supervisor wrote the empty group's members onto it. A member now stops
within half a second of that. And a node that later started on the leftover empty store was no longer rebuilt, so a voter mark now records that its store has no version.

That left a regression: a node on the leftover directory of an empty log group waited for the operator. A log group's mark now records that it has no upload. The mark trails the
first upload by a second, so such a disk is rebuilt only from the log group that the control group has registered.

**Cost.** One read a second for each member of a group that is still empty.

**Test.** `test_disks_survive_a_start_of_every_node_without_its_data_volume` and `test_leftover_empty_log_group_is_rebuilt_and_never_replaces_the_real_one` in `tests/cluster/etcd/test_forks.py`, and `test_disk_of_another_etcd_cluster`.
