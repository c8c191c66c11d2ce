# Devices kept a corrupt preview pack

A model-run review of the SDKs suspected it, and tests confirmed it. A pack's name is its digest, but devices checked only its
table of offsets. They stored a pack with corrupt images, and never downloaded it again.

Fix: Both SDKs compare a downloaded pack's digest with its name, and retry after the next sync. A refused file counts in full
against the day's budget. Python refunded nine tenths of it.

A pack that was corrupted in storage stayed too. Python now checks the digests at each start. In TypeScript that would take seconds, by estimate,
so it stores a checksum with each pack and compares those in the background. It computes the digest only if the checksum is absent or differs, which also
finds the corrupt packs that 0.3.0 stored. A corrupt pack is deleted, and downloaded after the next sync.

Cost: One SHAKE-128 pass over each download, in slices in TypeScript. Python hashes up to 16 MB before its first tile.

Tests: `test_corrupt_pack_is_refused_charged_and_downloaded_again`, `test_pack_that_is_corrupted_in_storage_is_dropped`, `previews.test.ts`.
