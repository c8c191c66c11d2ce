# An account switch kept the cohort

An independent model-run test of the Python SDK found it. The next account sent a comparison that was refused, and the
first compared twice: the model kept its candidate, and the queue lost `cohort_seed`.

Fix: A logout deletes the candidate's weights. In TypeScript the queue also keeps its seed, which Python's does not yet.

Test: the scenario that found it passes on real processes. The repository has no regression test for it yet.
