# Attackers can get slightly worse weights through a trial

- **Found by** the benchmark of [the gate](validated-weights.md#a-more-powerful-trial). Two of its rules were chosen on the sessions that measured them.
- **Symptom.** Without views or orders, 6% of the runs of one attack served weights 0.003 to 0.005 below version 1.
- **Cause.** A vote follows a smooth measure, which attackers can raise while the hit rate falls.
- **Fix.** None. Two other rules were tried, and both cost a fifth of the honest gain.

**New seeds.** `benchmarks.learning.validated_weights` ran on REES46 without orders with seeds 101 to 106, and with seeds from 101 on REES46 with orders (2), KuaiRand (2) and
Online Retail (3). The last seven had the [second test](bug-related-weight-blocks-training.md). In these 196 runs served weights were at most 0.0008 below version 1, and the
greatest drop from earlier ones was 0.0019. The seeds are new, but the logs are those on which the rules were chosen.

**Other rules.** On seeds 111 to 114 of REES46 without orders, each training's votes were randomized 20 times, honestly and under three attacks.

| Rule | Honest gain | Honest runs that improve | Attacked runs below version 1, of 240 | Greatest drop |
|---|--:|--:|--:|--:|
| **Shipped** | 0.0045 | 100% | 0 | 0.0027 |
| A quarter of the step | 0.0037 | 100% | 0 | 0.0014 |
| Both thresholds 0.04 higher | 0.0037 | 85% | 0 | 0.0006 |

The loss against version 1 did not recur, so these runs cannot show that either rule prevents it. The stronger attack of the earlier experiment was not rebuilt,
and its 0.005 remains the stated limit.

**Gaussian noise.** With `mechanism = "gaussian"`, an honest payload is mostly noise, with a norm of about 13 standard deviations. An attacker can spend that whole
norm on one direction, so no bound on the norm stops 5% of the devices from outweighing the rest. This is from reading. The gate still decides what is served.
