# One wrong clock of three removes counters from the report

- **Found by** an independent test of the operator's tools.
- **Symptom.** One of three store nodes was two days ahead. Versions counted 25 counters, and `metrics report` on a node with a right clock showed 21. The others were filed under a future day.
- **Cause.** `cluster/control.py` runs `run_publisher` and `run_recovery` outside the context of the majority's clock. `encode_counter_changes` in `versions/counters.py` takes the day
  from the manifest's `published_at`. `splitrank versions` and the metric of the last publication's time use that field too.
- **Fix.** Every process runs on [the majority's time](majority-time.md), which also has the cost.
- **Shown by** `test_report_has_the_counters_that_a_node_with_a_wrong_clock_folded`.
