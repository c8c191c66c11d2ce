# With the app's own I/O, a slow link stopped all syncs

An independent model-run test of the clients found it: at 4 kB/s, 17 of 18 requests timed out, and a recalled item stayed. The
manual omitted `handle_progress`, and each response also carried new blocks.

Fix: The manual has that step. For programs without it, the retry of a sync that timed out asks for no packs.

Test: `test_sync_that_timed_out_with_own_io_is_retried_without_packs`.
