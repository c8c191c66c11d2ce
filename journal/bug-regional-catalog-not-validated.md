# A regional catalog had no validation set

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** With `regions` on every item, an import gave neither a set nor a fit.
- **Cause.** The set was built for the default region, which hides such items.
- **Fix.** Each sequence is ranked in the library of a region that shows the most of its items.
- **Cost.** A set holds up to four libraries, of the regions that cover the most items, and only one while a node runs 0.3.0.
- **Test.** `test_regional_catalog_gets_a_fit_and_a_validation_set` and `test_validation_set_has_the_sequences_of_every_region` in `tests/versions/test_decision_inputs.py`.
