# A fleet of 0.2.0 apps stopped improving after a day

- **Found by** the benchmark of [the gate](validated-weights.md#orders-decide-only-before-the-first-trial), as the price of one of its rules.
- **Cause.** Orders did not decide during a trial, and those apps send no votes. Orders that were imported after the first day never decided.
- **Fix.** If a round has no votes, or under half of its cohort can vote, orders decide once at its end. The gain must be 3 standard errors.
- **Cost.** Attackers can cost such a fleet up to 0.002 against version 1, which is the whole of the stated limit.
- **Test.** `test_orders_keep_deciding_in_a_fleet_that_sends_no_votes` and `test_few_votes_do_not_keep_orders_from_deciding_for_old_apps` in
  `tests/versions/test_gate.py`.

**Choosing the rule.** These are gains in hit rate on REES46 with seeds 2, 201 and 202, honestly and under six attacks. Devices trained from the training
weights, as in the earlier experiment, whose failure on seed 2 recurred.

| Orders decide after the first round | Honest gain by seed | Worst against version 1 | Drop under the late attack on seed 2 |
|---|---|--:|--:|
| Never | 0.0075, 0.0080, 0.0057 | 0 | 0 |
| At each fold, 1 standard error | 0.0077, 0.0080, 0.0103 | -0.0030 | 0.0107 |
| At a round's end, 1 or 2 standard errors | 0.0075, 0.0080, 0.0108 | 0 | 0.0035 |
| **At a round's end, 3 standard errors** | 0.0075, 0.0080, 0.0108 | 0 | 0 |

**New seeds.** `python -m benchmarks.learning.old_apps CATALOG EVENTS --seed N` ran the product's gate with seeds 211 to 218 on the same log. Its apps train from the
served weights. Each row has 8 honest and 48 attacked runs of eight rounds.

| Orders imported | Rule | Mean honest gain | Mean attacked gain | Worst against version 1 |
|---|---|--:|--:|--:|
| Before the first upload | 0.3.0 | 0.0076 | 0.0054 | 0 |
| | New | 0.0078 | 0.0059 | 0 |
| After the first day | 0.3.0 | 0 | 0 | 0 |
| | New | 0.0086 | 0.0050 | -0.0020 |

With an early import, the new rule was better on two seeds and worse on one. Longer attacks were not measured.

**No fix is possible without views or orders.** The only evidence that those apps can send is a comparison of log likelihoods, which
[attacked weights win](colluding-devices.md#what-did-not-work) as often as honest ones. Such a fleet keeps its weights until the app is upgraded.
