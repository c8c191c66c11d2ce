# With the app's own I/O, the library ignored the metered budget

A model-run review of the SDKs suspected it, and a test confirmed it: with `metered_daily_pack_bytes=0`, a device without a runner
downloaded its whole library on a metered network.

Cause: Such a device sends plain syncs, whose responses carry the new blocks. Only packs were counted.

Fix: A plain response that adds blocks beyond the first four counts toward the budget. Once that is spent, requests ask for no new
blocks. TypeScript does the same with a gateway of 0.2.0.

Cost: The last response of a day can exceed the budget by its own size.

Since [plain syncs were deleted](one-sync-format.md), such a device downloads packs, which count like any others.

Test: `test_library_with_own_io_stops_growing_at_the_metered_budget`.
