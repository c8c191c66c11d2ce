# Attackers can get slightly worse weights through a trial

- **Found by** the benchmark of [the gate](validated-weights.md#a-more-powerful-trial). Two of its rules were chosen on the sessions that measured them.
- **Symptom.** Without views or orders, 6% of the runs of one attack served weights 0.003 to 0.005 below version 1.
- **Cause.** A vote follows a smooth measure, which attackers can raise while the hit rate falls.
- **Fix.** None. Two other rules were tried, and both cost a fifth of the honest gain.
- **Outcome.** It is an assumption of the guarantees, for the reason at the end. An expected failure showed the cause on constructed lists: a candidate that moves the target from rank 20 to 14 for 12%
  of the devices, and from 8 to 11 for 0.5%, wins its trial. That test was deleted, because no rule can pass it and still accept honest gains.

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

**Why no vote can exclude it.** A vote on hits alone would refuse these weights. But an honest gain changes the hits of a net 1.4% to 4% of the devices, which 5% of
attackers can forge, so such a trial could accept nothing. `gaussian` has [a weakness of its own](bug-gaussian-hostile-devices.md).

**An attempt to refute this** found that it holds for today's reports, but not for all. More rounds do not help, because the attackers' 0.05 does not shrink with the count. Longer reports do:
[with ten sessions in one](validated-weights.md#what-a-comparison-measures), the net vote on hits was 0.22 instead of 0.03. That needs a fixed candidate for ten sessions of most devices, a tally on each, and a new kind of
upload, while half of REES46's reports have no list at all. It was not built, and the expected failure is back in `tests/open_bugs/test_hostile_devices.py`.
