# A forward clock step ended revocations and erasures for good

- **Found by** an independent model-run review, as an unconfirmed lead.
- **Symptom.** After a step past their expiry and back, a revoked device was served, and an erased one could upload.
- **Cause.** Every merge dropped the rows that had expired by the local clock, in the store and in each worker's and aggregator's memory.
- **Fix.** A row is dropped only once eight later changes of its bucket are dated after its expiry, or when the bucket is full. Workers reload their rows when the clock goes back, and aggregators judge expiry at each upload. Eight changes of one bucket during a step still drop it, unless another node's copy has it.
- **Cost.** An expired row, which holds a hash of the device's name, stays for eight more changes of its bucket.
- **Shown by** `test_forward_clock_step_ends_no_revocation_or_erasure`.
