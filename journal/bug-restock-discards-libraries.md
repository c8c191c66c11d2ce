# A restock in nine regions made their devices discard their libraries

**Found by** an independent test of the read path.

**Symptom.** 20 items sold out in nine regions and returned. Their devices went from 5,980 items to 1,024 slots. So did devices after the removal of half of a small catalog, even of its worst sellers.

**Cause.** Plans were retired once more than 8 were unneeded, and a retirement reassigns every slot. A plan with 1.5 times as many slots as candidates was replaced.

**Fix.** A plan is retired only if there are more than 257, and no item names its region. A long plan is replaced only if its items no longer fit, or if most of the slots that a refill would use are empty.

**Rejected.** A retirement that keeps the revisions of equal slots. A device's library cannot shrink without a refill, and a region's plan is often longer than the default one.

**Cost.** A region that once needed a plan keeps it, with its planning time and its memory in each worker. Beyond 32 plans, each has fewer pages. The worst case is unchanged.

**Tests.** `test_restock_in_many_regions_causes_no_refill` and `test_removal_of_the_worst_sellers_causes_no_refill`. The three tests of retirements lower the limit of plans.
