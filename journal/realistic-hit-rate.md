# Where a realistic catalog loses its hits

## Problem

With titles, URLs and handles for identifiers, and with orders but no view log, `rees46_multicategory` had a hit rate of 14.6% against 20.1%
for a cloud item-kNN. This file calls that variant "realistic". Its titles are random, and half of its items have no category.

All figures are percentages on **validation** sessions with one seed. Unless they say "product", they come from a throwaway harness around the product's
retrieval and scoring, with fixed weights and no slate. Each table has its own sample of 8,000 to 24,000 targets, and differences under 0.2 are noise.

## Diagnosis

The device held 66% of the targets, retrieved 34% and showed 14.6%.

| Suspect | Experiment | Gain |
|---|---|--:|
| Random titles as noise | Similarity weights of 0; no related items | 0.0; -0.2 |
| Retrieval | 400 candidates, with 45% of the targets | 0.1 |
| Privacy noise and the gate | Training weights instead of validated ones, in the product | 0.1 |
| Features | Seven more, fitted centrally; gradient-boosted trees on 47 inputs | 0.7; 1.0 |
| The library | 65,280 items instead of 29,696 | 1.3 |
| Popularity from only 6,797 orders | Popularity from views | 2.5 |
| Earlier sessions, which 92% of the targets have | Giving the product's device that history | **-1.2** |

Titles and retrieval were the first guesses, and both were wrong. Most of the gap is information that only views have. The last row was a defect:
a returning shopper got less than the published figure.

## Items of earlier sessions

Of the targets, 13% are among the 48 items that the shopper had opened last, and `revisit` lowered exactly those. Validation sets have no
earlier sessions, so they could not correct its weight.

| Score of an opened item | No history | -1, as before | 0 | **1** | 1.5 | 1, and all 48 are retrieved |
|---|--:|--:|--:|--:|--:|--:|
| Realistic | 15.2 | 14.0 | 15.4 | 16.6 | 16.9 | 17.0 |
| Realistic with views | 22.1 | 20.6 | 22.3 | 23.5 | 23.5 | 23.7 |
| Original identifiers | 20.6 | 18.9 | 20.8 | 22.3 | 22.7 | 22.5 |

A positive weight would also repeat every tile that had a short dwell. The feature's sign is therefore reversed for taps and views, and stored weights
stay valid. Retrieving the 48 would add as many lookups to each event.

It has a cost. Simulated shoppers never prefer an item for having opened it, and their tap rate with version 1 fell from 0.092 to 0.090. For new
installations, all changes of this file together lowered it from 0.092 to 0.085. The log also overstates the gain for taps on tiles: dwells push them
out of the history, and a session's first 40 tiles avoid those of the previous session.

## Items without a category

After such an item, 90% of the targets have no category either, but the three `anchor_category` features were 0.

| Each row adds to the one above | Realistic: version 1 | Fitted | Original: version 1 | Fitted | No categories: version 1 | `online_retail` |
|---|--:|--:|--:|--:|--:|--:|
| Before | 13.8 | 14.8 | 19.5 | 20.3 | 15.4 | 25.6 |
| Unknown categories match in those features | 14.5 | 15.2 | 19.7 | 20.3 | 16.4 | 25.5 |
| Also in the attention features | 14.5 | 15.2 | 19.8 | 20.7 | | |
| Unknown brands match in the anchor feature | 14.6 | 15.2 | 19.9 | 20.9 | | |

The anchor features now use plain equality for both fields. The attention features are unchanged, because they also cover dwells and skips, which these logs lack.
Four sets of larger first weights gained 0.5 to 0.9 on the realistic variant. Three lost over a point elsewhere, and the fourth only weakened the diversity penalty.

## The library

The plan maximized the share of targets held. But the 300th unsold item of a large brand never reaches a screen, while a small brand without
sales was absent altogether. An item now loses `a * log2(1 + rank / 8)` of popularity, by its rank within its category and brand.

| | Realistic | With views | Original, 21,504 items | With views | No categories, 21,504 | With views |
|---|--:|--:|--:|--:|--:|--:|
| `a` = 0 | 15.1 | 21.7 | 16.4 | 23.0 | 14.7 | 23.1 |
| 10 | 15.8 | | 16.9 | | 14.2 | |
| 8, with ranks up to 56 | 15.7 | 21.8 | 16.8 | 22.6 | 14.6 | 22.7 |
| **The same, for items in no order or view** | 15.7 | 21.7 | 16.8 | 23.0 | 14.6 | 23.1 |

A viewed item is reached through related items, so it needs no penalty. Groups by price band, and a penalty by the group's size, gained less.

The estimate of demand used runs of nearby identifiers, which are noise for handles. Leaving them out gained 0.2, so each group's pseudo-count now
follows from the data. Weighting recent orders gained nothing, and further groups by brand and price raised the share held to 68% but lost 0.5.

## Titles

| `online_retail`, version 1; each row adds to the one above | Hit rate |
|---|--:|
| Exact cosines | 25.9 |
| Times up to 1.5 for a near price | 26.8 |
| The square root of the IDF | 27.1 |
| Times up to 2 | 27.3 |
| **In the product's linear-time form**, which had 25.7 before | 26.9 |

This is the only log with real titles. For pairs from views, factors for price and category, and a second step on the server, gained at most 0.3.

The first version made `benchmarks.download_bytes` (200,000 items, 3 days) send 0.62 KiB a minute of related items instead of 0.15, because a sale reordered
nearly equal titles. A row now stays while it has half of the best score, instead of half of the best entries, which gives 0.12. That rule would hide most of
a first import of orders, as the old one did, so an import that more than doubles its source's rows replaces every row.

## Result

In the product, on 12,000 targets, the realistic variant rose from 14.6 to 15.5, and with earlier sessions from 13.4 to 16.7.

## The commands, as a new user runs them

These are single runs on three cores that other jobs shared.

| Command | Small input | Large input | Finding |
|---|---|---|---|
| `evaluate` | 125 events: 1.5 s | 732,000 events, `--validation`: 299 s, and 643 CPU seconds | It used one core. It now forks |
| `catalog import-views`, 68,569 items | 300 rows: 7 s | 732,000 rows: 32 s. 7.3 million: 102 s and 1.8 GiB | After a sample, the whole log counted as a later import, which replaces 12 slots an hour |
| `catalog build-previews` | Nothing new: 3 s | 32,462 photos of 1.6 million pixels: 128 s | An interruption lost every download |
| The Oblivious HTTP example | | | Each start made a new key, although apps hold the public one |

Of 135 re-saved forms of a catalog and a log, none changed a hit rate without a changed value. One was refused needlessly: a catalog whose identifiers were saved as floats.
