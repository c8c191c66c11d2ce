# A revoked credential's request could share its successor's batch

- **Found by** [a review of the commands' batches](review-clocks-and-commands.md), by reading.
- **Symptom.** A credential is revoked and created again under its name while its revocations or erasures wait. They are then committed with the new credential's, or make those fail.
- **Cause.** A batch was keyed by the credential's name, and runs with its first request's authorization.
- **Fix.** The key is the credential's secret.
- **Shown by** `tests/admin/test_device_batches.py`.
