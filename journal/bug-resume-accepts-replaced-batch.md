# A resume took an uncommitted batch for the folded one

- **Found by** a review of [the fix for folds of 0.4.0](bug-resume-during-upgrade.md).
- **Symptom.** A log group resumed from the old disk of a leader that had been cut off during an append. Its batch had as many uploads as the one that replaced it and that 0.4.0 folded. A retry of a folded upload was accepted again.
- **Cause.** Without the fold's digest, the store's records are the same in both cases. Only the Raft log shows that the batch was uncommitted, and the reseed erased that difference.
- **Fix.** The reseed of a log group records the batches in the entries beyond the member's commit index. Without a digest, such a batch does not pass for the folded one, so the epoch expires the shard's uploads. A committed batch is never replaced.
- **Rejected.** Expiring whenever the digest is absent, which was the earlier bug. Computing the digest after the upgrade, because the survivors may be upgraded only during the outage.
- **Cost.** The reseed reads the write-ahead log once more. A reseed by 0.5.0 records nothing.
- **Test.** `tests/simulation/test_replaced_batch.py`. It replaces a test that swapped the records of a store without a Raft log.
