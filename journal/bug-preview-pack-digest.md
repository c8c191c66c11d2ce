# Devices kept a corrupt preview pack

A model-run review of the SDKs suspected it, and tests confirmed it. A pack's name is its digest, but devices checked only its
table of offsets. They stored a pack with corrupt images, and never downloaded it again.

Fix: Both SDKs compare a downloaded pack's digest with its name, and retry after the next sync. A refused file counts in full
against the day's budget. Python refunded nine tenths of it.

Cost: One SHAKE-128 pass over each download, in slices in TypeScript. Stored packs are not hashed again, because by estimate that would
take seconds at each start in Hermes. `test_pack_that_is_corrupted_in_storage_is_dropped` is an expected failure.

Tests: `test_corrupt_pack_is_refused_charged_and_downloaded_again`, `previews.test.ts`.
