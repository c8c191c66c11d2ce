# Late uploads seemed to cost half of the gain

- **Found by** `late-deltas.toml`, which passed one run of two, and by an independent workload with late and drifting uploads, which kept 56% of its control's gain while the simulator lagged by 5 s.
- **Not the update rule.** Offline, late uploads cost nothing on average: 15.5% of taps against 14.9% without the gate, and 10.0% against 9.1% with it.
- **Causes.** The ratio divides two noisy gains, and three things made that noise large.
  1. **The gate** kept the weights of skips at version 1 until the first trial, a day later. They are half of the gain, and its steadier half.
  2. **The measure.** A lift's standard error was 0.48 / sqrt(sessions), not the assumed 0.2. That is 1.2 points for 1,600 sessions, on a gain of 5.
  3. **The lag.** [A lagging simulator lost sessions](bug-simulator-lag.md), and so uploads. Late uploads add to its load.
- **Fix.** Before a trial, and once views show a gain over version 1, a weight of skips follows training downward by up to 0.25. A held-out shopper's reactions are drawn by item, which lowers the 0.48 to 0.40.
  With a bound on the ratio, each held-out user has four sessions.
- **Cost.** Attackers can move those nine weights within that limit, as measured below. A run with that bound evaluates about twice as long. The audit of 0.5.0 does not know the rule, and reports such a version as a mismatch.
- **Tests.** `test_learned_weight_of_skips_is_served_before_the_first_trial`, the two after it, and `test_audit_repeats_the_lowering_of_a_weight_of_skips`.

## Gains

These are gains in taps after 30 versions of 1,350 projected uploads, on that workload's shop. A throwaway compiled copy of the ranker and the shoppers played 7,000 sessions, with an error of 0.5 points.
Runs alternate between punctual uploads and 30% three versions late, whose users have no other interests.

| Rule | Seed 1 | Seed 2 | Ratios of late to punctual |
|---|---|---|---|
| 0.5.0 | 4.4, 5.1, 5.5, 2.1, 4.1 | 4.6, 5.4, 6.7, 5.4, 6.3 | 1.16, 0.38, 1.17, 0.81 |
| **Skips by up to 0.25** | 9.7, 10.6, 11.4, 8.0, 10.5 | 7.3, 8.6, 10.4, 8.6, 8.6 | 1.09, **0.70**, 1.18, 0.83 |
| That, and half and quarter steps as further proposals | 9.9, 10.8, 11.4, 8.2, 10.9 | | |
| That, on a moving average of the training weights | 9.3, 9.9, 10.7, 9.1, 8.7 | | |
| Skips without a limit | 10.0, 10.5, 12.2, 9.4 | | |
| No gate | 3.9, 7.7, 11.2, 5.8 | | |

The gain doubles, and the spread between runs stays about 1.2 points. That rest is the privacy noise of 40,000 uploads, which the gate reduces but does not remove. **So a single pair of runs can still miss a ratio of 0.8.**

The workload needs about 12 cores. On four, it ran with seed 7, `time_scale=8`, `duration_s=375` and `full_client_count=52`, which keeps its simulated time and its 40,000 uploads. That one run met every bound:
lifts of 1.095 and 1.089 for the late cohort, a ratio of 0.97, and a regression of 0.002. The lag's p99 was 449 ms.
A run with seed 11, two thirds of the uploads, 40 full clients and a `preference_drift` of 0.3 met them too: 1.089, 1.075, a ratio of 1.22, and 0.001.

## Attacks

Only KuaiRand has skips. Here the attackers also set the training weights of skips to the worst values, which 5% of the devices could not do so quickly. Figures are changes of AUC on validation sessions, for two seeds of noise and 40 versions.

| Attack on the other weights | Final gain: 0.5.0; now | Worst against version 1, under both rules | Greatest drop: 0.5.0; now |
|---|---|--:|---|
| None | 0.049, 0.047; 0.047, 0.044 | 0 | 0.0017; 0.0017 |
| Inverted, or steepest | 0; 0 | 0 | 0; 0 |
| Adapting after a good model | 0.036, 0.029; 0.033, 0.027 | 0 | 0.0020; 0.0048 |
| Adapting from the start | -0.008, 0; the same | **-0.0086**, 0 | 0.0086; 0.0086 |

No run ended further below version 1, because attacked weights never showed the required gain. Eight more attacks raised the views' value on purpose. Whenever they reached the required gain, the AUC
with the worst weights of skips was at least 0.0068 above version 1, on sessions that the attackers did not know.

The last row is a loss of the earlier rules, and exceeds the 0.002 of the published runs. Those attackers aimed at the very sessions that measure them. When they knew only half, the other half lost at most 0.0031, in one of five runs.

For the simulated shoppers, lowering any one kind of these weights by 0.375 gained 0.2% to 2.9%.
Raising all to their bounds lost 1.8%, and lowering all by 5 lost 4.5%, which is why the rule has one direction and a limit.

## Rejected

- **An earlier first trial.** Attackers vote at once, and honest devices over a day.
- **Other starting weights.** That would fit version 1 to the simulator's hidden preferences.
- **Invented skips in the views.** They would carry no information, so the set would always prefer weaker weights.
- **Serving every step that views find harmless.** That gives attackers all weights that views barely observe.
