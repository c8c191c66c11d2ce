# A regional catalog had no validation set

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** With `regions` on every item, an import gave neither a set nor a fit.
- **Cause.** The set was built for the default region, which hides such items.
- **Fix.** Each sequence is ranked in the library of a region that shows the most of its items.
- **Second symptom.** With at most four libraries, an independent model-run test of 12 regions with separate items still got no set: two thirds of its 240
  held-out sequences were dropped. The limit is now on their size.
- **Cost.** A set holds four libraries, of the regions that cover the most items, or more up to 100,000 slots. It holds one while a node runs 0.3.0. More than four
  full libraries with separate items are still validated on four, because 30 would take about 500 MB in the eight retained sets.
- **Test.** `test_regional_catalog_gets_a_fit_and_a_validation_set` and `test_validation_set_has_the_sequences_of_every_region` in `tests/versions/test_decision_inputs.py`.
