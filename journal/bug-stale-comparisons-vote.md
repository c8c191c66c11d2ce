# Stale comparisons voted

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** A trial had 936 reports, of which 55 had the outcome `stale`.
- **Cause.** The gate and the quality signal ignored `min_base_version`.
- **Fix.** Both skip the tallies below it.
- **Cost.** `audit` accepts both counts, because a manifest does not name its release.
- **Test.** `test_stale_comparisons_do_not_vote` in `tests/versions/test_decision_inputs.py`.
