# Judging a feed without real shoppers

## Problem

Every quality figure (lifts, reaction, the gain from learning) is computed by a simulator that the same project
wrote. If the simulated shoppers follow the re-ranker's formula, or their parameters move while the ranker is
tuned, those figures mean nothing.

## The model

The preference model was written and frozen before any tuning of the ranker or of candidate selection; its
coefficients have not changed since. It differs from the re-ranker on purpose. It has hidden traits (style, quality,
category appeal, complements) that the catalog predicts only in part, a latent intent that the ranker must discover
by showing things, and fatigue, which punishes showing too much of one thing.

Users are derived from the seed and an index, so a population of 100 million costs no memory. The traits of 1M items
take 0.5 s to generate, and their display fields 2.4 s more.

## Lifts need a counterfactual shopper

Scoring the server's order against the state of the shopper who saw the re-ranked order would be cheaper, but that
state (fatigue, complements) was caused by the re-ranker. So each full session has two more shoppers with the same
sequence of intents, who see the server order and the popularity order and build up their own state. All three
cost 2.7% of the simulator's CPU in a run with 2% full clients.

## Comparing two versions

| Estimator | Noise | Bias |
|---|---|---|
| Whole sessions, each version ranking its own | Standard deviation of a paired session: 0.19 to 0.20 of the mean | None |
| The same, with random draws keyed by item instead of by position | 0.16 for a weight perturbation of 0.01, and 0.22 for 0.1 | None |
| The next viewport, on situations that all versions share | Adjacent versions agree within about 0.5% | Blind to exploration |

- **First attempt: 60 to 150 whole sessions.** Two lifts of one run read 1.10 and 1.01, and the demo's curve went up
  and down. The standard error was 1.6 to 2.6%, and the true gain 3 to 4%.
- **Wrong guess: common random numbers would fix it.** Keying each reaction's draws by item should keep two similar
  rankers on one trajectory. It gained nothing: one different tile changes the history, and the sessions diverge
  within a few viewports. Even a perturbation of 0.01 gives nearly the full variance. It was reverted.
- **Wrong guess: shared situations could replace whole sessions.** After 41,000 uploads they reported a lift of 1.03
  while whole sessions gave 0.93 and 0.95 in two runs. The disagreement was real: training had driven the
  server-score weights toward 0, which wins the next viewport and loses exploration. Those weights are now bounded.

So `model_lift` uses whole sessions, 1,600 of them when a bound depends on it (14 ms of CPU each), and
`version_regression`, which must resolve 1% between neighbours, uses shared situations.

## Reaction

The first version ranked candidates by raw score, and reported 0.80 to 0.92. Nearly all failures were skips of a
category that led by so wide a margin that a lower score did not change its rank. The tiles that a shopper sees
follow the score minus the diversity penalty, so the metric now uses that order. The definition changed after a
bound was missed, so both figures are kept: on skips, 0.90 to 0.93 by raw score, and 0.985 to 0.995 by that order.

## The demo's shoppers prefer low prices

Once taps became anchors, the demo measured -0.7% on seed 2. Anchors and related items had raised the untrained tap rate from 0.100 to 0.118
([taps-and-views.md](taps-and-views.md)), about what training used to gain. The starting weights are not the cause: the priors score
1.4% less, with a standard error of 1.7% (seed 2, 400 sessions). In a repeated training, the gate accepted a gain of 0.007 on web views
(standard error 0.001), and those weights changed the tap rate by -2.5% (1.9%). The gate measures the next view, not taps in the feed.

The demo therefore sets `behaviour.price_aversion`, which is 0 in every other workload, and its narration says so. Its gain shows that
uploads teach the model a shared preference. It does not estimate a real shop's gain. Each figure is one run on a loaded host.

| `price_aversion` | Items on web pages | Synthetic catalog, seed 2 | Shopify export |
|--:|---|--:|---|
| 2 | Mostly best sellers | +1% (offline, standard error 6%) | The gate rejected all but the first 39 uploads (seed 2) |
| 5 | Mostly best sellers | +42% | +1.9% (seed 1) |
| **5** | **Uniform in each category** | +100% | +14.5% and +11.7% (seeds 1 and 2) |

On the Shopify export, training lowers `anchor_related`, and on views of mostly best sellers that costs more (-0.010) than
`price_premium` gains (+0.006). So the demo's web pages list the items of a category uniformly.

On ten seeds, the demo then gained 53% to 162% on the synthetic catalog, and 6.6% to 16.6% on the Shopify export. A catalog without prices leaves little to learn, and passed
seven, with 0.2% to 5.7%. On two seeds the gate kept version 1, which is now a note for such a catalog. The last measured -0.2%, and that still fails.

`workloads/late-deltas.toml` has the default shoppers, so its gains are near the noise. Two runs had lifts of 1.008 and 1.060, against 1.047 and 1.051 in their controls, and only
the second passed. With a `price_aversion` of 2 it passed with a lift of 1.37, and 0.96 of the control's gain.
