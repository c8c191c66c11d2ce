# An import into an erased store reused version 1 and its receipts

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A scheduled import ran before the restore. An upload to that interim store read `counted` after the restore.

**Cause.** The first import always started epoch 0, under the same receipt key.

**Fix.** Each store node writes `secrets/epoch` once a version exists, and then refuses a first import. A node that starts from its saved files
lacks that file, and equals one of a new cluster, so it cannot refuse. Version 1 is therefore committed with a random history identifier, which every
receipt repeats. A receipt of another history reads `lost`.

**Rejected.** A random first epoch: an epoch is its first version's number, and programs expect version 1.

**Failed attempt.** The aggregator's reply first had the type `UInt32 | tuple[UInt32, bytes]`. A decoder of msgspec 0.23.0 for it crashes the garbage collector.

An independent model-run review found three faults in the first fix. An aggregator of 0.3.0 issued receipts without the identifier, which read `lost` although
they were counted, so the latest version now has a format byte that 0.3.0 refuses. The identifier of an unverified receipt was ignored. And the interim cluster
called the backup's receipts `lost`, so it now answers `pending` for a day.

**Second fix.** The interim cluster still reused version numbers from 1. A node's saved directory now permits the first import only within a day of `cluster init`.
Later, that import needs `--new-cluster`, which fails once there is a version and therefore cannot stay in a scheduled job. A node deletes its own permit at the first version.

**Failed attempt.** At first every copied directory needed the option. That closed the bug, but broke each installation script that follows the manual of 0.3.0.
A marker beside the nodes' directories, for nodes that run in place, also broke a script that listed those directories.

**Remaining.** Within that day, an import on new machines still starts a new cluster. Its files, commands and clock equal those of a first installation.

**Cost.** To start again without a backup, the operator deletes that file. The identifier and its marker take 8 of a receipt's 16 bytes of MAC, and one read for each
version in each process. A node of 0.3.0 cannot join a cluster that 0.4.0 began.

**Test.** `test_import_into_an_erased_store_is_refused` and `test_upload_to_a_store_that_began_anew_before_the_restore_is_lost` in `tests/admin/test_epochs.py`,
`test_import_before_the_restore_does_not_reuse_version_1` and `test_old_copy_of_a_node_directory_starts_a_cluster_only_on_request`.

**Later.** [Epochs now follow the clock](epochs-from-the-clock.md), which closes the open case.
