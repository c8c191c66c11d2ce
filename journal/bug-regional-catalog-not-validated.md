# A regional catalog had no validation set

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** With `regions` on every item, an import gave neither a set nor a fit.
- **Cause.** The set was built for the default region, which hides such items.
- **Fix.** Each sequence is ranked in the library of a region that shows the most of its items.
- **Second symptom.** With at most four libraries, an independent model-run test of 12 regions with separate items still got no set: two thirds of its 240
  held-out sequences were dropped. The limit is now on their size.
- **Third symptom.** A limit of 100,000 slots still left out every full library after the fourth. The limit now grows with the number of distinct items in the
  libraries, up to a share of the store's quota, so regions that share their items cost no more than before.
- **Cost.** Eight regions with 26,000 separate items each keep 999 of 1,000 sequences instead of 548. Their set takes 9.2 MB instead of 4.6, and its validator
  0.8 s instead of 0.4 (one run). The eight retained sets take at most 7% of the quota, which by default allows 33 full libraries. A set holds one library while a
  node runs 0.3.0.
- **Test.** `test_regional_catalog_gets_a_fit_and_a_validation_set` and `test_validation_set_has_the_sequences_of_every_region` in `tests/versions/test_decision_inputs.py`.
