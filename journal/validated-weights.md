# Validated weights

## Problem

[No update rule stops 5% of colluding devices](colluding-devices.md). On KuaiRand they took the AUC from version 1's 0.525 to 0.44, and that model was served.

Figures are gains over version 1 on validation sessions, after 60,000 projected uploads and with one seed. The exploratory ones had an error in the
rank of a few targets, which the TypeScript conformance vectors later exposed.

## What a held-out set measures

| Gain, in standard errors, on 4,000 held-out sessions | True gain | Hit | Smooth hit | AUC against random items |
|---|--:|--:|--:|--:|
| REES46 with orders, honest | +0.021 | 11.3 | 17.4 | 14.0 |
| The same, steepest attack | 0.000 | 1.6 | 4.6 | 9.0 |
| KuaiRand, honest | +0.051 | 2.3 | 2.0 | 7.7 |
| The same, inverted mean | -0.078 | 1.9 | 1.8 | -11.5 |

The hit rate alone prefers the attacked model on KuaiRand, where retrieval finds 2% of the targets. The AUC alone misses the attack on REES46. Two separate
tests with a tolerance each could lose a little in every step, so the gate uses one sum, which every change must raise.

**Unobserved weights.** Views have no skips. Attackers who pushed only such weights cut KuaiRand's gain from 0.051 to 0.042, with no effect on the held-out
value. Keeping those weights at their served values gives 0.050, and costs an honest run 0.0002. Trials can still change them.

**Orders are weak evidence.** REES46's 201 held-out buyers show the honest gain at 1.8 standard errors, and an AUC that falls by 4.1. The first plan,
in which orders exclude comparisons, would therefore have served version 1 forever. Now comparisons continue beside orders, and overrule them.

## What a comparison measures

Attackers add 0.05 to the net vote, which is the share of wins minus that of losses. So a smaller honest vote can never be believed.

| Net vote for the honest model, by sessions in one report | 1 | 3 | 10 |
|---|--:|--:|--:|
| REES46, hits | 0.03 | 0.08 | 0.22 |
| REES46, sign of the smooth hits | 0.11 | 0.28 | 0.51 |
| The same for an attacked model without gain | 0.04 | 0.09 | 0.18 |
| KuaiRand, ordered pairs | 0.02 | 0.03 | 0.12 |

- One session is too little. A report therefore covers the last 192 events, although they have trained a delta. An event enters only one report, so
  its epsilon is at most 8 instead of 20. A cohort that never trains would keep it at 4, but attackers could then collect identifiers in that cohort.
- The sign of the smooth hits rewards tiny gains. The randomizer's margin of 0.25 makes those nearly a fair bit.
- On simulated shoppers, DCG gave -0.08 to a candidate with 16% more taps, because the served weights chose the first tile. Ordered pairs gave +0.25.
- The first version counted a tie as the better rank. Version 1 has many ties on KuaiRand, and so won by 0.2 to 0.3.
- A trial is tested only at the end of a day. Attackers report at once and honest devices over hours, so an earlier test would hear mostly attackers.

A trial cannot see the scale of the weights on displayed tiles, and after its first large gain it accepts few smaller ones.

## Longer steps

Ending the reuse of events cut KuaiRand's gain from 0.066 to 0.050. The weight decay had been tripled against attacks, which the gate now handles.

| Learning rate, decay, annealing rate | KuaiRand | REES46 | Online Retail |
|---|--:|--:|--:|
| 3, 0.018, 0.05 | 0.050 | 0.0213 | 0.0135 |
| 3, 0.006, 0.05 | 0.053 | 0.0215 | 0.0136 |
| **3, 0.006, 0.015** | 0.056 | 0.0221 | |
| 5, 0.006, 0.005 | 0.057 | 0.0244 | 0.0150 |
| 8, 0.012, 0.02 | 0.058 | 0.0247 | 0.0151 |

No setting recovers the rest. The learning rate stays, because the weights of late uploads were fitted to it.

## Clients with one set of weights

A client of 0.2.0 trains from the validated weights, so its deltas do not shrink as the training weights move. Treating them as late deltas would only slow that
drift. The fold instead pulls the training weights toward the validated ones in proportion to such deltas, which bounds their distance. Its comparison
is the log likelihood, which attackers can raise while the hit rate falls, so it is not asked in trials.

## Result

`python -m benchmarks.learning.validated_weights CATALOG EVENTS --seed N [--no-orders]` ran on test sessions with seeds 0 to 2. It takes the 60,000 uploads to arrive
over eight days. The hit rate is that of each session's first 8 targets. The share is of the gain with the rule of 0.2.0, and for KuaiRand of that release's own
gain, which reused events. Each row has the honest run and five attacks, one of which adapts to the gate. No served weights were below version 1 in any of the 162 runs.

| Log | Gate | Honest share by seed | Greatest drop from earlier served weights | Worst final gain without the gate |
|---|---|--:|--:|--:|
| REES46 with orders | Views | 1.06, 1.06, 1.00 | 0.0030 | +0.005 |
| | Orders | 0.99, 0.68, 0.83 | 0.0004 | |
| | Comparisons | 0.83, 0.95, 0.83 | 0 | |
| REES46 without orders | Views | 1.02, 1.01, 1.00 | 0.0013 | +0.020 |
| | Comparisons | 0.86, 0.92, 0.90 | 0 | |
| KuaiRand, AUC | Views | **0.83**, **0.899**, **0.83** | 0.0046 | -0.091 |
| | Comparisons | 0.29, 0.35, 0.47 | 0 | |
| Online Retail | Views | **0.87**, 0.95, 1.07 | 0.0021 | +0.004 |
| | Comparisons | 0.66, **0**, 0.68 | 0 | |

The last two logs have no orders. Bold figures miss the goal, which is 0.90 with views and any gain with comparisons. On KuaiRand the loss comes from ending the
reuse of events. Online Retail has only 0.006 to gain, and under 400 reports in a round.

The slower annealing has a price. With 90% of the uploads hours late, KuaiRand keeps 0.85 of the gain on one seed, against 0.95 to 0.99 before. REES46 keeps 0.94.

## After taps became anchors

Counting a tap like a view, with new starting weights, moved most of the former gain on REES46 into version 1. The same benchmark was run again at c3e1233
(162 runs). A share is of the gain that the previous update rule has on that code.

| Run | Version 1 | Gain of the previous rule | Share with views | With orders | With comparisons | Worst against version 1 | Greatest drop |
|---|--:|--:|--:|--:|--:|--:|--:|
| `kuairand_random --seed 0` | 0.5209 | 0.0516 | 1.08 |  | 1.11 | 0.0 | 0.0008 |
| `kuairand_random --seed 1` | 0.5213 | 0.0483 | 1.11 |  | 1.05 | -0.0008 | 0.0072 |
| `kuairand_random --seed 2` | 0.5178 | 0.0428 | 1.10 |  | 0.48 | 0.0 | 0.0016 |
| `online_retail --seed 0` | 0.2256 | 0.0047 | 0.96 |  | 0.79 | 0.0 | 0.0012 |
| `online_retail --seed 1` | 0.2256 | 0.0048 | 0.94 |  | 0.85 | 0.0 | 0.001 |
| `online_retail --seed 2` | 0.2256 | 0.0047 | 0.96 |  | 0.00 | 0.0 | 0.001 |
| `rees46_multicategory --no-orders --seed 0` | 0.1617 | 0.0049 | 1.16 |  | 0.00 | 0.0 | 0.0011 |
| `rees46_multicategory --no-orders --seed 1` | 0.1653 | 0.0062 | 1.10 |  | 0.00 | 0.0 | 0.0017 |
| `rees46_multicategory --no-orders --seed 2` | 0.1728 | 0.0072 | 0.97 |  | 1.10 | 0.0 | 0.0016 |
| `rees46_multicategory --seed 0` | 0.1941 | 0.0053 | 1.06 | 0.89 | 1.21 | -0.0006 | 0.0029 |
| `rees46_multicategory --seed 1` | 0.1968 | 0.0065 | 1.08 | 0.75 | 0.00 | -0.0009 | 0.004 |
| `rees46_multicategory --seed 2` | 0.2023 | 0.0084 | 1.02 | 0.75 | 0.00 | 0.0 | 0.0022 |

A gain of half a point wins too few comparisons to pass a margin that 5% of attackers cannot reach. So with neither views nor orders, most REES46 runs keep version 1.

## A more powerful trial

The figures of this section are from validation sessions, before the last changes to the features. An honest net vote is the mean over up to 8,400 reports.

**The limit.** Attackers can only add reports, so no encoding tells a better candidate from an equal one unless the share of devices that gain exceeds the
share that lose by 0.05. On REES46 half of the reports have no list at all, and a gain of 0.002 to 0.008 changes the hits of a net 0.014 to 0.040 of the devices.
No number of reports can therefore certify the hit rate itself. A trial needs a smoother measure, and each smoother one also credits attacked weights.

| Net vote on REES46 without orders | Margin | Honest | Best attacked weights that lose over 0.003 | Difference |
|---|--:|--:|--:|--:|
| Smooth hits, as before | 1/4 | 0.075 | 0.004 | 0.071 |
| Smooth hits | 1/64 | 0.116 | 0.033 | 0.083 |
| The same, with hits deciding first | 1/64 | 0.110 | 0.029 | 0.080 |
| Exponent 1.5 instead of 3 | 1/16 | 0.153 | 0.057 | 0.096 |
| Logarithm of the rank | 1/16 | 0.200 | 0.105 | 0.095 |
| A vote of the targets | 1/16 | 0.140 | 0.080 | 0.060 |

The log likelihood gave 0.24 to weights that lose 0.007. Of the difference, the attackers' votes take 0.05. The remaining 0.03 to 0.05 is 4 or 5 standard errors
of all 13,000 reports of eight days, so any rule errs in a few percent of such runs. Longer reports or more of them are the only way past that.

The next table repeats the eight days 40 to 100 times for each rule and training run. **Harm** is the share of runs, under the worst of five attacks, that serve weights more than
0.003 below version 1 on REES46 without orders. Those attackers had tuned their direction on the very sessions that measure it.

| Rule | Runs that improve: REES46, without orders, Online Retail, KuaiRand | KuaiRand's gain | Harm |
|---|---|--:|--:|
| As before | 0.02, 0.05, 0.74, 0.86 | 0.020 | 0 |
| Margin 1/64, and a new trial at a net vote of 0.09 or less | 0.88, 0.90, 1, 1 | 0.026 | 0.20 |
| That, with a candidate halfway to the training weights | 0.99, 0.94, 1, 1 | 0.016 | 0.07 |
| **Margin 1/256, and halfway except for the biases** | 1, 1, 1, 1 | 0.025 | 0.06 |
| That, with thresholds 0.02 higher | 0.93, 0.90, 1, 1 | 0.018 | 0.06 |
| Exponent 1.5, margin 1/16, thresholds 0.03 higher, whole steps | 0.93, 1, 1, 1 | 0.026 | 0.10 |

- The chosen rule's worst run lost 0.005. On the cohort's own sessions, such weights lose less than half as much. This is the price of any improvement at all.
- The minimum of 0.09 has two uses. It replaces a weak early candidate, which alone raised the share of improving runs from 0.77 to 0.97. And at a million reports
  it stops the attacked weights, which a threshold of 0.06 would accept every time.
- One standard error instead of three, with the old margin, improved 0.87 of the runs and accepted the worst attacked weights in 0.62.
- A cohort of half the devices gains 0.03 to 0.04, and costs a third of the deltas. Averaging the training weights over 15 versions gains nothing.
- The exponent stays 3. With long reports a vote follows the measure's mean, so that must stay close to the hit rate.

## Position bias won every first trial

Logs have no positions, so this showed only on simulated shoppers. Impression lists have a `position` feature, which the feed never uses. Version 1 has no weight for it
and training soon does, so every candidate predicted taps better.

| Net vote on two seeds | Taps in the next viewport | With `position` | **Without it** | Only pairs of equal position |
|---|--:|--:|--:|--:|
| Half of the training step | +3.9%, +4.4% | 0.39, 0.47 | 0.15, 0.17 | 0.22, 0.24 |
| The inverted step | -4.1%, -5.4% | 0.22, 0.24 | -0.25, -0.29 | -0.07, -0.11 |
| Random noise | -1.5%, -2.3% | 0.24, 0.31 | -0.07, -0.06 | 0.08, 0.11 |

Comparisons now ignore that weight. Position bias then favours the served weights, which offsets another bias: among tiles that those chose, any other weights
separate taps better. The last column has only that second bias, and accepts noise.

## A set's noise

On KuaiRand's test sessions, an adaptive attack got weights through the gate on views that were 0.015 of AUC below earlier ones. Each step had raised the held-out
value. Ten further runs on validation sessions then found a loss of 0.009 against version 1.

| Required gain, in standard errors | Worst on KuaiRand against version 1 | Honest gain: KuaiRand, REES46, Online Retail |
|--:|--:|---|
| 0 | -0.0088 | 0.0529, 0.0084, 0.0016 |
| 0.5 | -0.0088 | 0.0529, 0.0083, 0.0016 |
| **1** | -0.0041 | 0.0510, 0.0083, 0.0014 |
| 2 | -0.0035 | 0.0497, 0.0083, 0.0012 |

## Orders decide only before the first trial

The next run on test sessions failed once more. On REES46 with seed 2, the gate with orders served attacked weights that were 0.0031 below version 1, and 0.0115 below
earlier ones. Comparisons alone had refused them. On validation sessions, 24 attacked runs did not repeat that. But they showed that orders accept 97% of their honest
gain in the first round, and that a single acceptance would keep only 70%. Orders therefore decide only while no trial runs. The price is that a fleet of 0.2.0 apps, which
send no votes, stops improving after a day unless the shop imports views.

## Feed taps

The demo once measured -2.5% of taps (standard error 1.9%) for weights that views had accepted. `python -m benchmarks.learning.feed_taps` repeats that with default
shoppers, before the last two rules above. Standard errors are 1.3% to 1.9%, and each cell has seeds 1 and 2.

| Gate | After 1,000 uploads | After 43,000 | The same under attack |
|---|--:|--:|--:|
| Views | +1.8%, +0.1% | +18%, +10% | +21%, +12% |
| Comparisons | 0, 0 | +13%, +16% | +15%, +18% |

Four more measurements after 1,000 uploads, two of them under attack, gave +0.7%, -0.8%, -0.1% and +2.3%. So early weights change the taps by about nothing, and the demo's figure is
consistent with noise. The attack did these shoppers no measurable harm, so the last column says little about the gate.

## Final result

Each row has 14 runs, or 21 with orders. The runs with orders were repeated after the last rule, which affects no others. Two rules followed failures on these test
sessions, so the bounds here are not independent evidence. Online Retail's miss on seed 2 is 0.001 of hit rate.

| Run | Version 1 | Gain of the previous rule | Share with views | With orders | With comparisons | Worst against version 1 | Greatest drop | Worst without the gate |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `kuairand_random --seed 0` | 0.5205 | 0.0529 | 1.06 |  | 0.63 | -0.0027 | 0.0027 | -0.0664 |
| `kuairand_random --seed 1` | 0.5199 | 0.0484 | 1.09 |  | 0.91 | -0.0013 | 0.0015 | -0.0548 |
| `kuairand_random --seed 2` | 0.5167 | 0.0466 | 1.04 |  | 0.72 | -0.0001 | 0.0008 | -0.0665 |
| `online_retail --seed 0` | 0.2392 | 0.004 | 0.95 |  | 0.82 | 0.0 | 0.0018 | -0.0004 |
| `online_retail --seed 1` | 0.2392 | 0.0039 | 0.92 |  | 0.92 | -0.001 | 0.0025 | 0.0009 |
| `online_retail --seed 2` | 0.2392 | 0.004 | 0.75 |  | 0.70 | -0.0019 | 0.0031 | 0.0003 |
| `rees46_multicategory --no-orders --seed 0` | 0.1738 | 0.0053 | 0.98 |  | 0.64 | 0.0 | 0.0011 | -0.0025 |
| `rees46_multicategory --no-orders --seed 1` | 0.177 | 0.0049 | 0.94 |  | 0.82 | 0.0 | 0.0019 | -0.0018 |
| `rees46_multicategory --no-orders --seed 2` | 0.1881 | 0.0057 | 0.95 |  | 0.95 | 0.0 | 0.002 | 0.0014 |
| `rees46_multicategory --seed 0` | 0.2097 | 0.007 | 1.11 | 0.79 | 0.49 | 0.0 | 0.0019 | 0.0008 |
| `rees46_multicategory --seed 1` | 0.2147 | 0.009 | 1.01 | 1.00 | 0.63 | 0.0 | 0.0017 | -0.007 |
| `rees46_multicategory --seed 2` | 0.2235 | 0.0073 | 1.04 | 0.93 | 0.81 | 0.0 | 0.0023 | -0.0081 |
