# A revoked `admin` could read an empty cluster

- **Found by** an independent model-run review of the commits.
- **Symptom.** After the loss of every machine, the initial credential read the new cluster's credentials, campaigns, experiments and change log until the restore.
- **Cause.** The saved files do not record its revocation, and only writes waited for the first version.
- **Fix.** The initial credential waits for the first version with every scope, because a new cluster and one that awaits a restore start from the same files. Other credentials wait with every scope but `metrics`.
- **Cost.** Before the first import, monitoring needs a credential from `splitrank credential create`, and other reads get 503.
- **Shown by** `test_credential_that_may_be_revoked_only_monitors_an_empty_cluster` and `test_revoked_initial_credential_cannot_monitor_an_empty_cluster`.
