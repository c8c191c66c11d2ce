# A stored lag above the revision stopped Python's syncs

- **Found by** the test of mutated storage, after a new field had moved its mutations.
- **Symptom.** `poll_request` raised `ValueError` for a state record with a valid checksum, whose `detail_lag` exceeded its `catalog_revision`.
- **Cause.** A request without a continuation sends their difference, which was negative.
- **Fix.** The difference is at least 0, so the gateway sends the library again.
- **Shown by** `test_device_survives_mutated_storage`.
