# A fit replaced versions that were published during it

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** `import-views` replaced an operator's weights and the effect of 1,000 counted uploads.
- **Cause.** The import checked its preconditions before the fit, and committed on top of any version.
- **Fix.** `publish_fitted_weights` checks them against the parent of its compare-and-set.
- **Cost.** A fit that loses the race is discarded.
- **Test.** `test_fit_does_not_replace_weights_that_were_published_during_it` in `tests/versions/test_decision_inputs.py`.
