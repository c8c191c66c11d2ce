# A revoked `admin` could read an empty cluster

- **Found by** an independent model-run review of the commits.
- **Symptom.** After the loss of every machine, the initial credential read the new cluster's credentials, campaigns, experiments and change log until the restore.
- **Cause.** The saved files do not record its revocation, and only writes waited for the first version.
- **Fix.** Every scope but `metrics` waits. A new cluster and one that awaits a restore start from the same files, so refusing `metrics` too would leave every new cluster without monitoring.
- **Cost.** Before the first import, other reads get 503.
- **Shown by** `test_credential_that_may_be_revoked_only_monitors_an_empty_cluster`.
