# With one disk lost and one old, a lost upload read `counted`

**Found by** an independent model-run test of the store, as a [lead](leads-store.md).

**Symptom.** A leader that was cut off kept batch 1 with device A's upload. The others acknowledged device B's as batch 1, and then lost it: one disk failed,
and one was rolled back. `store recover` kept the leader's batch, and B's receipt read `counted`.

**Cause.** The outcome followed from the receipt's position alone.

**First fix.** The start of an epoch records a digest of each device in each shard's last four unfolded batches. Another device's receipt for such a batch reads `lost`.
An independent model-run review showed that keeping the digests broke the privacy promise, so an erasure, or the expiry of those uploads after two days, cuts them to 8 bits.
From then on, a lost upload read `counted` again, with a probability of n/256 if the kept batch had n uploads.

**Second fix.** A receipt ends with an upload tag: 32 bits of a digest of the device and the random `upload_id`. The epoch also records the tags, and keeps them, because
without the `upload_id` they identify no device. They also tell two uploads of one device apart, and cover a batch with an erased row.

Tags depend on the upload's base version, because switching them on at a moment would give a retry another receipt than its original. At first they began as soon as no outdated node
was registered. An independent model-run review cut a gateway of 0.3.0 off until it had lost its registration, and it called tagged receipts invalid. Tags now begin a day later.
That review also showed that a new field in the digests' record broke a rolling upgrade from an earlier build of 0.4.0, so the tags have their own record.

| Rejected option | Reason |
|---|---|
| Discard the uncommitted end of the log | The disks equal those after one loss, with a follower that was behind. The batch was then acknowledged |
| Acknowledge after a second entry has saved the commit index, and then discard | It doubles the disk synchronizations, and a read can still expose a version between the two entries |
| A random batch identifier in each receipt | It changes the log's format, which a tag of the upload does not |
| Answer `lost` once the digests are cut | After an ordinary restore, counted uploads would read `lost` |

**Cost.** 4 bytes in each receipt, one digest for each upload, and one read for each version in each process. The epoch stores up to 17 bytes for each upload in those batches.
A gateway node of 0.3.0 that was stopped during the upgrade [stays unready](bug-stopped-gateway-misses-upgrade.md) after that day, even if the catalog has not changed.
One that keeps running without the store for that whole day calls tagged receipts invalid, and current SDKs then ask again.

**Third fix.** A receipt on a version from before the end of that day has no tag. Once the digests are cut, the server cannot know its outcome: such a receipt holds nothing secret, and the operator can sign one
for any device, so a server that answered all of them rightly would reveal who was in the batch. We took that for a proof that no fix exists. A model-run review of the proofs noted that the server need not guess.
A receipt that matches only the 8 bits now stays `pending`. So does one for a batch without digests, which had an erased row and always read `counted`.

Such a receipt never gets an outcome, even if its upload was counted, and keeps one of the device's 64 entries. That concerns only untagged receipts for a shard's last four batches before a recovery or restore (`tests/open_bugs/test_untagged_receipt_reads_counted.py`).
A new final status would free the entry, but apps that handle the documented statuses would not know it.

The recovery also keeps the replaced write. If that is a version, its number had other contents on the lost disks. No rule on the two disks avoids that,
because they are the same if the version was published and only one disk was lost, and it must then stay. A change of the protocol does, by making the disks differ: see [confirmed exposure](confirmed-exposure.md).

**Test.** `test_untagged_receipt_is_not_counted_by_a_guess`, `test_upload_is_lost_if_a_recovery_keeps_the_batch_that_it_replaced`, `test_replaced_batch_is_recognized_after_its_digests_expired` and
`test_receipts_get_tags_after_the_upgrade_and_a_retry_keeps_its_receipt` in `tests/admin/test_epochs.py`.
