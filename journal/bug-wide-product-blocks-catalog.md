# One product with many variants and regions blocked all catalog writes

**Found by** an independent test at the documented limits.

**Symptom.** With 4,000 variants in 100 regions, one variant's stock change took up to 15 s, and a recall waited as long.

**Cause.** Deriving a product looked up each variant's offer eight times in each region, by a linear search. Reading regional rows was quadratic in the regions too.

**Fix.** The offers are paired with their variants in one pass, and other lookups bisect. Variants with equal offers are changed and ranked once.

These are CPU seconds of a price in each region, and then of one variant's stock. Each is one run on a busy machine, without a store.

| Step | 4,000 equal variants, 100 regions | 4,000 distinct prices, 100 regions | 4,096 distinct prices, 256 regions |
|---|---|---|---|
| 0.5.0 | 19.4, 22.2 | 16.1, 17.9 | Not run |
| Bisection, and equal variants once | 0.1, 0.2 | 12.7, 10.8 | Not run |
| One pass over the offers | Not run | 6.0, 3.2 | 10.7, 6.1 |
| A regional change ignores the default price | Not run | 2.3, 2.3 | 6.1, 6.2 |

The guess that linear work would suffice was wrong: the first step passed the reproduction, whose variants are equal, and gained little with distinct prices.

**Cost.** None. A change still derives the whole product inside the commit, at about 6 µs for each distinct variant and region, and again for each of up to 32 scheduled dates.

**Test.** `tests/catalog/test_wide_products.py` counts executed lines.
