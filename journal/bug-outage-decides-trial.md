# After an outage, the attackers' early votes decided a trial

- **Found by** an independent model-run test of clients' histories.
- **Symptom.** With the log group down for 2.3 rounds, a candidate that 70% of the honest devices voted against was served. About 90 of 1,026 votes had
  arrived, 52 of them from attackers.
- **Cause.** The gate allows for attackers among 6% of the votes, which assumes that five sixths of the honest votes arrive. A round ends by cluster time,
  which also runs while uploads are refused.
- **Fix.** The clock's driver samples 96 times a round whether a log is unavailable, a store refuses uploads, no gateway is ready or training is paused. After more
  than eight such samples, the round's end cancels its trial, and the next fold starts another. The first version of the fix ignored the gateways, and
  skipped the samples that were due during a fold, which an outage makes longer.
- **Rejected.** Extending the round keeps its uploads, so a full store could never free them. Gaps between versions cannot tell an outage from a small fleet's night.
- **Cost.** An outage of over two hours in a day discards the trial's votes, and no trial ends while a log group stays down. The nodes cannot see an outage of
  the network in front of the gateways, and an overload delays votes but refuses only some; for those, the assumption of at most 5% liars among the *reporting* devices remains.
- **Test.** `test_early_votes_do_not_decide_a_round_with_an_outage` and `test_outage_during_a_fold_interrupts_the_round` in `tests/versions/test_decision_inputs.py`.
