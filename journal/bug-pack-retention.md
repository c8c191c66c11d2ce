# Packs were dropped before their ten minutes

- **Found by** an independent model-run review, as an unconfirmed lead.
- **Symptom.** Under a steady stream of changes, a listed pack gave 404 within its retention.
- **Cause.** A worker retained 16 checkpoints, and about 1,000 changes of details make a new one.
- **Fix.** The limit counts the checkpoints' distinct first segments, which hold most of their memory. Only over 16 rewrites of the whole catalog in ten minutes now shorten the retention.
- **Cost.** The later segments of ten minutes stay in memory.
- **Shown by** `test_pack_outlives_many_later_checkpoints_within_its_retention`.
