# A library with room lacked the dozen of most categories

**Found by** an independent test of the documented features.

**Symptom.** With 40,000 items in 1,000 categories and 20,736 slots, 533 category surfaces had at most 4 tiles, and 5 had none.

**Cause.** The second and third rounds were dropped beyond slot 8,192, whatever the library's size. Categories with the same 16-bit bucket shared one quota.

**Fix.** If the best sellers and every category's dozen fit, the dozens displace the least popular items, and enter at once. The order of the earlier slots is kept, so smaller libraries do not change.
If they do not all fit, the library is as before, because [filling it with rounds](library-simulation.md#slots-for-each-category) lowered the feed's lift from 2.33 to 1.56.
A plan that holds nine tenths of the dozens keeps them, so that a catalog at the threshold does not refill repeatedly.

The table `category_codes` has a second 16-bit hash of each item's category. The planner adds the rows that earlier releases did not write, and those ignore the table.
The department would not do: flat categories have none. Decoding every display at each planning was rejected for its time.

**Cost.** About 7 bytes an item in the index. Synthetic shops with 200 categories (100,000 items) and 3,000 (300,000 items) have the same plans as before.
With 1,000 categories and 200,000 items, the feed's lift went from 2.40 to 2.38, and intent coverage from 0.989 to 0.981 (`benchmarks.feed`, one seed, 150 users).

**Remaining.** Where the dozens do not fit, categories with one bucket still share the first round of four.

**Tests.** The last three of `tests/catalog/test_plan_repairs.py`.
