# The first list of photos took four times the metered budget

An independent model-run test of the clients saw 8.4 MB of 300 KB photos on a budget of 2 MB.

Cause: Before any photo was cached, the list reserved 64 KB for each of 31 photos, and the app downloaded them all.

Fix: In both SDKs, the first list has four photos. Later lists already reserved the mean size. Photos far above that mean can still exceed the budget.

Tests: `test_large_images_stay_within_the_first_days_budget` and `tile-list.test.ts`.
