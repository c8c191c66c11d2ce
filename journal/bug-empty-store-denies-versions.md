# A store that awaited its restore denied published versions

- **Found by** an independent model-run test of the cluster's recorded history, as a lead.
- **Symptom.** Between the loss of the store and the restore, `GET /v1/models/N` answered 404, "has not been published", for versions that the backup held.
- **Cause.** A gateway took the absence of a manifest as proof, even in a store without any version.
- **Fix.** It answers 503 while the store has no latest version.
- **Cost.** A 404 takes three reads instead of one. A new cluster answers 503 too until its first import, because it looks the same. There, `/v1/models/latest` still answers 404.
- **Shown by** `test_erased_store_calls_no_version_unpublished_before_the_restore`.
