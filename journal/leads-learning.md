# Leads on learning

A model-run review of 0.3.0 left these unconfirmed.

| Lead | Reproduced | Result |
|---|---|---|
| With `gaussian`, 5% of the devices destroy the training weights | Yes, in a test | [No fix is possible](bug-gaussian-hostile-devices.md) |
| About 19 devices raise a false alert in a fold of over 512 comparisons | Yes, in a test | [Fixed](bug-false-alert-in-a-large-fold.md) |
| An accepted trial replaces newer validated weights | Yes, in a test | [Fixed](bug-trial-replaces-newer-weights.md) |
| A forward clock step ends erasures early | Yes, in a test | [Its own entry](bug-clock-step-ends-erasures.md) |
| A heartbeat with an old `protocol_version` stops publication | Yes, on a running node | Intended: see below |

**The old heartbeat.** With a heartbeat of 0.2.0 written for a node outside the topology, `splitrank publish` was refused and named that node. An upload was
acknowledged meanwhile, and counted once the registration had expired, about a minute later. A store node's registration does not expire,
[because it can return](bug-new-format-in-mixed-cluster.md). `test_publisher_waits_while_a_node_runs_an_earlier_release` in `tests/versions/test_publication.py` covers that.

**A killed import.** `catalog import-views` was killed at ten moments on a running node. Seven seconds later, each fold used exactly the set of the stored import,
and passed its audit.

**Folds that stall after `import-views`.** An independent model-run test saw none for four minutes. It reproduced with three nodes and nine busy processes on
three cores. Each node was building the new set's validator, which needs seconds of CPU, and steadily got 3% of a core. So it is a delay and no livelock: all 768
uploads were counted once the busy processes had ended. [It was fixed later](bug-fold-waits-for-validator.md).

**Three order files** of an independent model-run test were left as they are. A negative row with the status `cancelled` is a cancellation unless its event says
`refund`. A credit note that equals its buyer's cancelled order is taken for that cancellation. A `parent_id` of `1` does not name the order `0001`, and the report
says that it ignored that row.

**The leads of the test of 0.5.0** that [the fix of the counters](bug-counter-describes-session-end.md) left:

| Lead | Result |
|---|---|
| A re-encoding changes an operator's served weights, also with training off | True by reading. It resets the six weights of similarity, which were fitted to the old vectors. The manual's sentence was wrong, and now names it |
| Taps after a return from the background | [Fixed](bug-counters-omit-returning-shoppers.md) |
| Counters through partitions, `store recover` and `store resume` | Not run separately. [The independent check](independent-check.md) enables counters under all of its faults, and compares the totals |
| The retention of 100 days | `test_retention_keeps_the_latest_days_whatever_a_clock_said` covers it |
| Kotlin and Swift | Not run. They use the TypeScript core, and have no code for counters |
