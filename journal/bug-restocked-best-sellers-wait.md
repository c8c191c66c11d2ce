# Restocked best sellers stayed out of a full library

**Found by** an independent model-run test of the catalog.

**Symptom.** After sales ranks 501 to 1,000 were restocked, a new device held 10 of them. The rest would have taken 41 hours.

**Cause.** Only the top 384 items bypassed the limit of 12 swaps an hour.

**Fix.** All 2,048 best sellers and each category's rounds bypass it (`count_required_items`). The test of the swap limit now moves its items to rank 2,500 instead of 1,500.

**Test.** `test_restocked_best_sellers_enter_a_full_library_at_once` and `test_category_keeps_a_dozen_items_when_those_of_the_library_sell_out` in `tests/catalog/test_plans.py`.
