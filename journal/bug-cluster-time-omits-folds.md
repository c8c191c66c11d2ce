# Cluster time stood still during folds

- **Found by** an independent model-run test of clients' histories.
- **Symptom.** On one node with imported views and a version every 0.5 s, a staleness limit of 30 s took 53 s.
- **Cause.** A publication rewrites the clock, so that earlier time is never added after it. Nothing had added the fold's duration before that.
- **Fix.** The publisher advances the clock between the fold and its commit.
- **Cost.** One more commit for each version. The commit's own duration is still omitted, which only delays staleness.
- **Test.** `test_cluster_time_includes_the_duration_of_folds` in `tests/versions/test_publication.py`.
