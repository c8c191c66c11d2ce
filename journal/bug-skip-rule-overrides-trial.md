# The rule for weights of skips could undo a trial

**Found by** a review of [that rule](bug-late-deltas-workload.md), by reading and in process.

**Symptom.** A served weight of skips fell from 0 to -1 in one fold without any test of that change, although the rule promises at most 0.25.

**Cause.** The limit counts from version 1, which has -0.75 there. The rule also runs after an outage or a pause has cancelled a trial, and so applied to weights that earlier trials or the operator had raised.

**Fix.** It leaves a weight that is at least 3/32 above version 1 to the trials. That costs nothing before the first trial.

**Test.** `test_weight_of_skips_that_was_raised_does_not_fall_without_a_trial`.
