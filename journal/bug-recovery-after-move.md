# A recovery after a move to new keys invalidated receipts

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a restore under another `receipt.key`, `store recover` turned earlier receipts from `counted` to `invalid_receipt`.

**Cause.** A recovery deleted the prefix `versions/latest` instead of that key, and with it the
[record of the unverified epochs](bug-restore-with-other-receipt-key.md).

**Fix.** It deletes only the key. **Cost.** None.

**Test.** `test_receipts_keep_their_outcome_after_a_move_to_other_keys` in `tests/admin/test_epochs.py`.
