# An account switch kept the cohort

An independent model-run test of the Python SDK found it. The next account sent a comparison that was refused, and the
first compared twice: the model kept its candidate, and the queue lost `cohort_seed`.

Fix: A logout deletes the candidate's weights. The queue keeps its seed.

Test: `test_account_switch_leads_to_no_unrequested_or_second_comparison`.
