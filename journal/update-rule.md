# The update rule: step size, late deltas and poisoning

Lifts here are one-step lifts on recorded states of simulated shoppers.

## Step size

A shop's first 20 versions need a large step, and its next thousands a small one. A constant step of 1 (clip norm 1) left
the lift at 1.11 after 5 versions, where a step of 2, annealed, had 1.13; both ended at 1.22. The rule divides the step by a
number that grows with the folded volume, to at most 5, so that the model can still follow a change of preferences.
Annealing by upload count was rejected: at millions of uploads per version it would reach the floor after one step.

| First step (clip norm 0.25) | Lift after 1 and 5 versions | Worst loss between versions |
|--:|--:|--:|
| 5 | 1.075, 1.102 | 0.9% |
| 3 | 1.064, 1.095 | 0.6% |

The default is 3. Losses of 2 to 5% in an early run were partly noise of the measure, which had 1,700 states; with 10,900 the
same rule showed 0.8%. Averaging published weights was not built: devices train on what is published, so it adds a delay to the loop.

## Late deltas

With the weight 1 / sqrt(1 + lag), 30% at N-3 kept 0.92, 0.95 and 0.96 of the gain, and blind averaging 0.99 to 1.02. The
discount halves the late cohort's say for ever, although an annealed model barely moves in three versions. Dividing the lag
by the step divisor gave 0.99, 0.98 and 0.94 (together with the smaller step; not measured alone).

Blind averaging of deltas was expected to diverge and did not: clipping bounds each step. It oscillates instead, and
loses up to 4.7% from one version to the next with 90% at N-3, against 0.8%. That is the reason to keep the discount. Its price is
a miss: with 90% late, about 90% of the gain after 60 versions, not 95%. The other rules are in `benchmarks/alternatives/update_rules.py`.

## Poisoning: a miss

The goal was at most 10% of the gain lost to 5% of devices. Inverted deltas cost 4% on average, but attackers who agree on one
direction cost 15%, and 33% if they know the most harmful one. An attacker's codeword has 1.3 times the signal of an honest one,
always in the same direction, while honest deltas restore a rarely used weight very weakly. The bounds keep the model above
version 1. Not tried: stronger decay on the category biases, which would limit the displacement and also what they can learn.
A dense Gaussian payload may have 55 times the clip norm, and 5% of those destroy the model.

## Late deltas on real logs

With a library, the one-step lift fell to about 1.01, so ratios of it became noise. `benchmarks/learning/robustness.py` uses real logs instead, and
gives compared runs the same noise; without that, a ratio moved by 0.1. The square root was wrong at both ends: too strict for a lag of 3, and too
lenient for one of 200. The weight is now min(2 d / (1 + lag), 1), and only weighted uploads anneal the step (not measured apart).

| Gain kept on `rees46_multicategory`, 60,000 uploads, two seeds | Square root | Now |
|---|--:|--:|
| 30% at N-3 | 0.92, 0.94 | 0.97, 0.97 |
| 90% at N-3 | 0.90, 0.90 | 0.96, 0.99 |
| 90% hours late | 0.88, 0.97 | 0.86, 0.99 |

Later, the decay still counted every upload while the step counted weighted ones, so a late fleet settled nearer to version 1. These are means of two to five
seeds with 90% hours late, from a C copy of the trainer:

| | REES46, linear | KuaiRand, linear | UCI, linear | REES46, grown |
|---|--:|--:|--:|--:|
| Before | 0.93 | 0.95 | 0.98 | 0.95 |
| The decay counts weighted uploads | 0.92 | 0.96 | 0.98 | 0.99 |
| That, and a `lag_tolerance` of 4; of 8 | 0.94; 0.93 | 0.98; 0.99 | 0.99; 0.96 | 1.00; 1.00 |

The default tolerance is now 3, because 4 would be blind averaging for a new shop at N-3. In a run of 60 versions, deltas that are hours late simply arrive too late.

## Poisoning on real logs: a worse miss

With 5% of devices taking the steepest loss, that log keeps -1.18 to -0.30 of its gain, `kuairand_random` -1.87, and `uci_clothing` 0.89. Honest deltas mostly
cancel or are zero, while attackers all point one way. One byte of an attacker looks like that of an honest shopper with a strong taste, so nothing can be trimmed.
On simulated shoppers that attack cost 5 to 6 points of one-step lift. Five times the decay left 3.6 to 4.5 points, and summing three sessions in an upload 2.6 to 3.3.
More decay on the biases alone, a smaller clip norm and other dampings did not help. [colluding-devices.md](colluding-devices.md) continues this.

## A longer tolerance for the category biases

With slower annealing, late uploads cost more again. These are the shares of the gain that 90% hours late keep on validation sessions, as means of three seeds
after 60 versions. In parentheses is the greatest drop of the training weights' hit rate, which shows oscillation.

| Rule | KuaiRand | REES46 | Online Retail |
|---|--:|--:|--:|
| `lag_tolerance` 3 | 0.83 | 0.83 | 1.02 (0.001) |
| 6 | 0.95 | 0.85 | 1.01 (0.002) |
| 12 | 0.99 | 0.81 | 1.00 (0.009) |
| No discount | 0.98 | 0.81 | 0.94 (0.008) |
| 12, and subtracting a multiple of the change since the base version | 0.98 | 0.83 | 1.02 (0.006) |
| 3, and dividing by the weighted count | 1.03 | 0.92 | 0.84 (0.003) |
| **3, and 24 for the category biases** | 0.99 | 0.84 | 1.02 (0.001) |

KuaiRand's gain is all in the biases, and Online Retail oscillates in the feature weights: at 90% N-3, a tolerance of 6 raises its drop from 0.012 to 0.039.
So the two get different tolerances. UCI, whose few categories make its biases move fastest, keeps 0.99 either way.

No rule brings REES46 to 0.95, not even counting every delta in full, because in 60 versions a delta that is hours late was trained on one of the first. After a
whole day of 288 versions, a tolerance of 3 keeps 0.97 there, 1.00 on KuaiRand and 1.08 on Online Retail (two seeds). The loss is a delay.

On test sessions with the final rule, 30% at N-3 keep at least 0.99 on all three logs. With 90% at N-3, Online Retail keeps only 0.88 to 0.93, and the others at least 0.97.
