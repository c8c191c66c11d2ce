# With one disk lost and one old, a lost upload read `counted`

**Found by** an independent model-run test of the store, as a [lead](leads-store.md).

**Symptom.** A leader that was cut off kept batch 1 with device A's upload. The others acknowledged device B's as batch 1, and then lost it: one disk failed,
and one was rolled back. `store recover` kept the leader's batch, and B's receipt read `counted`.

**Cause.** The outcome followed from the receipt's position alone.

**Fix.** The start of an epoch records the devices in each shard's last four unfolded batches. Another device's receipt for such a batch reads `lost`.

| Rejected option | Reason |
|---|---|
| Discard the uncommitted end of the log | The disks equal those after one loss, with a follower that was behind. The batch was then acknowledged |
| Acknowledge after a second entry has saved the commit index, and then discard | It doubles the disk synchronizations, and a read can still expose a version between the two entries |
| A random batch identifier in each receipt | It changes the log's format, and does nothing for receipts of earlier releases |

**Cost.** Up to 11 bytes for each upload in those batches, at first kept forever, which an independent model-run review showed to break the privacy promise. An erasure, or the
expiry of those uploads after two days, now cuts a digest to 8 bits. From then on, a lost upload reads `counted` with a probability of n/256 if the kept batch has n uploads.

**Remaining.** The recovery still keeps the replaced write. If that is a version, its number had other contents on the lost disks. No rule on the two disks avoids that,
because they are the same if the version was published and only one disk was lost, and it must then stay. Two uploads of one device on one base version, one in
each batch, cannot be told apart either.

**Test.** `test_upload_is_lost_if_a_recovery_keeps_the_batch_that_it_replaced` in `tests/admin/test_epochs.py`.
