# An import into an erased store reused version 1 and its receipts

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A scheduled import ran before the restore. An upload to that interim store read `counted` after the restore.

**Cause.** The first import always started epoch 0, under the same receipt key.

**Fix.** Each store node writes `secrets/epoch` once a version exists, and then refuses a first import.

**Cost.** To start again without a backup, the operator deletes that file. A node that starts from its saved files lacks it, and cannot know of the earlier store.

**Test.** `test_import_into_an_erased_store_is_refused` in `tests/admin/test_epochs.py`.
