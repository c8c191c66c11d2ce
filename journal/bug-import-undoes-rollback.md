# An import undid a rollback, and replaced the operator's weights

- **Found by** an independent model-run test of the operator's commands.
- **Symptom.** Before the first counted upload, a scheduled `import-views` published its fit again after `rollback 1`, and over `publish_weights`, even with `training off`.
- **Cause.** The fit asked only whether an upload had been counted. A fit and an operator's weights were both of the kind `override`, so nothing told them apart.
- **Same kind.** After the first upload, an import changed the served weights during `training off` by another path: its validation set accepted the training weights at the next fold,
  which `catalog reencode`, `device erase` and an idle day each start.
- **Fix.** A fit names its source in `validation.accepted_by`, and replaces only the starting weights or such a fit. The check follows `validated_version` back through folds, re-encodings
  and restores, and is repeated against the parent and the switches of the compare-and-set. A fold during a pause uses no set.
- **Rejected.** A new manifest field or kind, which the nodes of 0.4.0 refuse during a rolling upgrade. A key beside the manifests, which the audit and `splitrank versions` would not show.
  Letting `training on` or a different file lift the block: a nightly import has a different file each night, and would undo the rollback again.
- **Cost.** A fit of 0.4.0 has no source, so it counts as the operator's and no later import replaces it. Uploads still train it.
- **Shown by** `tests/versions/test_operator_choice.py`.
