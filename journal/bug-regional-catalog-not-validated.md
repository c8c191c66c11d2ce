# A regional catalog had no validation set

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** With `regions` on every item, an import gave neither a set nor a fit.
- **Cause.** The set was built for the default region, which hides such items.
- **Fix.** It is built for the region with the most held-out sequences.
- **Cost.** The set covers one region only.
- **Test.** `test_regional_catalog_gets_a_fit_and_a_validation_set` in `tests/versions/test_decision_inputs.py`.
