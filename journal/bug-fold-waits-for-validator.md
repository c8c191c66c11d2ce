# Folds waited minutes for a new validation set

- **Found by** an independent model-run test, which saw no version for four minutes after `import-views`. [It reproduced](leads-learning.md) with nine busy processes on three cores.
- **Cause.** The next fold built the set's validator, which takes seconds of CPU time, and the publisher got 3% of a core.
- **Fix.** The publisher waits 20 s for it. The build then continues in the background, and folds count uploads without the gate, as they do while a set is being replaced.
- **Cost.** Such a fold changes no served weights and ends no round. `splitrank publish` still waits, because its caller expects a decision.
- **Test.** `test_folds_continue_while_the_validator_of_a_new_set_is_built`, which blocks the build. The run on busy cores was not repeated.
