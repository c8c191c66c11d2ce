# A forward clock step ended revocations and erasures for good

- **Found by** an independent model-run review, as an unconfirmed lead.
- **Symptom.** After a step past their expiry and back, a revoked device was served, and an erased one could upload.
- **Cause.** Every merge dropped the rows that had expired by the local clock, in the store and in each worker's and aggregator's memory.
- **Fix.** Each bucket records a confirmed time, which a change advances by no more than cluster time has advanced. A row is dropped only once that time passes its expiry. Workers reload their rows when the clock goes back, and aggregators judge expiry at each upload.
- **Failed attempt.** Dropping a row once eight later changes were dated after its expiry. Eight changes during a step dropped it.
- **Limits.** An aggregator judges expiry by its own clock while that is wrong, as does a gateway without a majority of clocks. A full bucket also makes room by the local clock, earliest expiry first. By the confirmed time, a full list could refuse every erasure after a backward step.
- **Cost.** The confirmed time lags by the time for which cluster time stood still, and by a backward step during a change. An expired row, which holds a hash of the device's name, stays that much longer.
- **Shown by** `test_forward_clock_step_ends_no_revocation_or_erasure`.
