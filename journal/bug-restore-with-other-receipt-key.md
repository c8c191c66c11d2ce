# A restore into a cluster with new keys invalidates receipts (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a move to a new cluster, counted uploads read `invalid_receipt`.

**Cause.** `cluster init` generates a new `receipt.key`, and a backup does not identify its own.

**Failed attempt.** Gateways resolved a receipt of an earlier epoch without verifying it, since outcomes follow from public manifests. The original case passed.
But 18 of 60 seeds failed, with devices that got the outcome of another's receipt, so the change was withdrawn.

**Left to try.** Store the key's digest in the backup and refuse a mismatch, with a way to restore when the key is lost. The manual now names the files to copy.

**Test.** `test_restore_under_another_receipt_key_is_refused` in `tests/admin/test_epochs.py` is expected to fail.
