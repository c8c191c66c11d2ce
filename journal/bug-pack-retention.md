# Packs were dropped before their ten minutes

- **Found by** an independent model-run review, as an unconfirmed lead.
- **Symptom.** Under a steady stream of changes, a listed pack gave 404 within its retention.
- **Cause.** A worker retained 16 checkpoints, and about 1,000 changes of details make a new one.
- **Fix.** Only the time limits the retention. A first fix counted 16 distinct first segments, so over 16 compactions in ten minutes still gave 404. That count
  limited only catalogs that are small enough to be rewritten so often.
- **Cost.** All segments that the cluster wrote in ten minutes stay mapped. Large ones are files that a node's workers share, and encoded packs take about
  64 MB a worker at most. They were released only at the next change of the catalog, and now also while it is idle
  (`test_retained_checkpoints_are_released_without_another_change`).
- **Under load.** One node with 30,000 items took about 1,400 new titles a second for 12 minutes. Replaced files that stayed mapped levelled off at 234 MiB after ten minutes,
  and the worker's own memory at 240 MiB. Two imports that each rewrote 150,000 items left 37 MiB mapped. No limit on bytes was added, because it would break the ten minutes.
- **Shown by** `test_pack_outlives_many_later_checkpoints_within_its_retention` and `test_pack_outlives_compactions_within_its_retention`.
