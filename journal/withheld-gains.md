# Withheld gains

## Problem

The gate served less than training had learned: about 90% of the AUC gain on `uci_clothing`, and 40% to 80% of the gain in taps of a simulated shop with views.
It must still stop [5% of colluding devices](validated-weights.md). All figures are from validation sessions.

## With comparisons

Each accepted trial served half of the remaining step. With few reports, the net vote for the rest stays under the margin, so the rest was never served.

The table has the mean of 12 repetitions of the gate on recorded training runs. The last column is the share of attacked runs on `online_retail` that lost over 0.003.

| Candidate | `uci_clothing`, where training gains 0.156 | With 30% of the reports | Harmed by the steepest attack; by the adaptive one |
|---|--:|--:|--:|
| Half a step, as in 0.4.0 | 0.149 | 0.138 | 58%; 17% |
| The whole step | 0.142 | 0.136 | 67%; 100% |
| Three quarters | 0.151 | 0.140 | Not measured |
| The whole step after any win | 0.153 | 0.152 | 100%; 100% |
| **The whole step after a win by 0.09 more than needed** | 0.153 | 0.148 | 67%; 25% |

Attackers can tip a close trial, but not a clear one. On `rees46_multicategory`, the rule changes nothing: the gate serves 0.0067 of 0.0087.

`python -m benchmarks.learning.validated_weights` with seed 0 confirms this. `uci_clothing` rose from 0.149 to 0.151, and `kuairand_random` never fell below version 1. The worst
attack on `online_retail` with comparisons went from -0.0038 to -0.0043.

## With views

A set tested all weights that it observes as one step, so a gain in the features carried any biases with it, and the order of arrival decided. It now tests both parts separately.
It also kept those weights out of trials. Now a trial decides on any change that the set finds harmless.

Neither closes the gap before the first trial. In eight runs of `python -m benchmarks.learning.gate_losses --late` on seeds 105 and 106, the gain in taps was:

| Weights | Mean | Standard deviation |
|---|--:|--:|
| Training weights | 13.8% | |
| Served by 0.4.0 | 10.0% | 2.6 |
| Served now | 9.0% | 1.9 |

The difference between the two gates is within the noise. In two of the runs, the training weights gained 10.6% and 11.9%, but only 7.4% and 5.2% without the weights that views
cannot observe. So the missing part is mainly the weights of skips, which only a trial can serve. Proposing half steps to the set gained nothing.

With four daily rounds, `python -m benchmarks.learning.feed_taps --views --rounds 4 --users 300` ends with a gain of 16.8% instead of 14.2%. That is one seed, with a standard error of 2 points.

A shorter first round would serve the skips earlier. It was not tried, because each round gives attackers another trial.

Later, [the weights of skips got a bounded rule of their own](bug-late-deltas-workload.md).
