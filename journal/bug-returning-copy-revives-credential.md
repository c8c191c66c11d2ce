# A returning node's copy revived a revoked credential

- **Found by** an independent model-run review, as an unconfirmed lead.
- **Symptom.** A credential was created after the backup, and revoked while one node was offline. After a restore, that node made it valid on every node.
- **Cause.** The restore suspended only the credentials that it knew.
- **Fix.** The suspension is itself an entry, which suspends every earlier credential in any later merge. Release 0.3.0 reads it as a revoked credential and keeps it.
- **Cost.** None.
- **Shown by** `test_copy_that_returns_after_a_restore_brings_only_suspended_credentials`.
