# A restore into a cluster with new keys invalidated receipts

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a move to a new cluster, counted uploads read `invalid_receipt`.

**Cause.** `cluster init` generates a new `receipt.key`, and a backup did not identify its own.

**Failed attempt.** Gateways resolved every receipt of an earlier epoch without verifying it. 18 of 60 seeds failed, because devices got the outcome of another's receipt
after an ordinary restore. Putting the key into the backup was rejected, since a backup holds no keys.

**Fix.** A backup has the key's digest. Only if that differs or is absent does the restore record that the earlier epochs' receipts cannot be verified.

**Cost.** In such a cluster, a forged receipt of an earlier epoch gets an outcome. That follows from public manifests, and changes no count.
A cluster that 0.3.0 restored under another key is not repaired, because nothing in it shows the change.

**Test.** `test_receipts_keep_their_outcome_after_a_move_to_other_keys` in `tests/admin/test_epochs.py`.
