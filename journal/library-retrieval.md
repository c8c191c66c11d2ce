# Retrieving and ranking from a library

## Problem

The first evaluation inserted the target into the slate, and reported NDCG 0.30. Without insertion, the next viewed item
was in the next 10 tiles 3% of the time on `rees46_multicategory`, against 21% for a cloud item-kNN: the device rarely held
it. A library fixes that, but a phone without a JIT compiler can score only a few hundred of its 40,000 items after an event.

Unless marked otherwise, figures are hit rates at 10 on **validation** sessions, from a throwaway prototype with 40,000 items,
50,000 uploads, Gaussian noise of the codebook's variance, and one seed. Seeds differ by about 0.001. To guard against fitting
one shop, the log was also run with shuffled identifiers, without purchases, and with only fine categories (made from
identifier prefixes; shuffled identifiers, no brands, no prices). Test figures of the product are in `docs/backend/evaluation.md`.

## What each part gains

| Change from the final design | As is | 4,000 items | Shuffled | Categories only | No purchases | `uci_clothing` |
|---|--:|--:|--:|--:|--:|--:|
| None | 0.182 | 0.134 | 0.143 | 0.100 | 0.138 | 0.459 |
| No anchor features | 0.162 | 0.120 | 0.131 | 0.093 | 0.126 | 0.471 |
| Negatives drawn from best sellers, like schema 1's slate | 0.162 | 0.124 | 0.141 | 0.090 | 0.131 | 0.445 |
| Retrieved negatives, with a missed target inserted | 0.115 | 0.102 | 0.086 | 0.057 | 0.041 | 0.445 |
| No diversity penalty | 0.182 | 0.134 | 0.143 | 0.103 | 0.138 | 0.466 |
| Buyer counts without smoothing | 0.184 | 0.133 | 0.143 | 0.099 | | |

**Training lists** mattered most. Inserting a target that retrieval missed looks harmless and doubles the lists, but such
targets are unlike the anchors, so the model learns to distrust every reason for retrieval.

**Smoothed demand** was expected to help, and barely does. It raises the share of targets that the device holds from 0.70
to 0.78 (category alone 0.73, with brand 0.76), but those are unsold items, which seldom reach the first 10 tiles. With
12,000 items it gains 0.000 to 0.001. Price bands, category-brand pairs and other pseudo-counts changed nothing. It stays for the
tiles after the tenth: 0.351 of targets are retrieved at that size, against 0.309.

The **diversity penalty** costs little on real logs, and stays. Halving it gave simulated shoppers 10% more taps, but
neither measure gives variety any credit.

## Features

| Anchor kernel, added alone to 0.162 (shuffled: 0.131) | As is | Shuffled |
|---|--:|--:|
| Similar popularity | 0.169 | 0.132 |
| Price range | 0.168 | 0.131 |
| Identifier times price | 0.165 | 0.130 |
| Category times price | 0.165 | 0.131 |
| Related by orders (6,797 purchases) | 0.164 | 0.136 |
| Category times brand | 0.163 | 0.131 |
| Identifier | 0.162 | 0.130 |
| Category times popularity | 0.159 | 0.123 |

The last one hurts alone, but removing it from the full set costs 0.002, and 0.008 with categories only. No gain came from
matching unknown categories or brands, equal prices within a brand, identifier times brand or popularity, or 8 anchors. A
second weight for the newest anchor of each kernel gave 0.001, and 0.013 on `uci_clothing`; only the identifier's was kept.
Removing the privacy noise changed nothing, so these weights are limited by their features, not by epsilon.

Schema 1 measured proximity in `item_number`. A device cannot know the number of an item that it does not hold, and an item
added later gets a distant one. `identifier_code` follows from the identifier alone.

In the product, a prior of 0.125 on six anchor weights raised version 1 from 0.076 to 0.159, and left simulated shoppers' tap
rate at 0.097. It was chosen on this log, so version 1's figure on it is optimistic.

## Retrieval

A fixed integer affinity picks an anchor's neighbours from at most 640 slots. It is computed once for each anchor, and needs only four
sorted arrays. With an earlier scaling of the features:

| Neighbours of the four anchors | Targets retrieved | As is | Shuffled |
|---|--:|--:|--:|
| 300, 100, 100, 100 | 0.59 | 0.179 | 0.143 |
| 96, 32, 16, 16 | 0.50 | 0.180 | 0.139 |
| The same, scanning 3,072 slots | 0.51 | 0.180 | 0.138 |
| The same, without the brand index | 0.49 | 0.179 | 0.123 |
| 48, 16, 8, 8 | 0.42 | 0.181 | 0.136 |

More candidates raise recall, and hardly the hit rate. Simulated shoppers agree: with learned weights, their tap rate is 0.111 with
1,000 candidates, 0.113 with 256 and 0.116 with 192, to within about 3%. With version 1 it is 0.097, against 0.077 without a library.

No bound on the weights can promise rain jackets after a dwell on one, because a category bias or a popularity weight can be
any size. Reserved tiles do. In the product they cost 0.001, and nothing measurable on simulated shoppers.

## Real skips

On validation impressions of `kuairand_random`, with every untapped impression as a skip, the product's tap AUC in lists of 8 was:

| Skip weights | AUC | Simulated tap rate |
|---|--:|--:|
| Schema 1's priors, and `repeated_skips` | 0.527 | 0.095 |
| Those priors halved | 0.531 | 0.091 |
| At their bounds | 0.532 | 0.085 |
| None | 0.535 | |
| Learned from 58,537 uploads | 0.581 | |

The priors do hurt before training, but a weaker one costs the simulated feed more than it gains here. Training moved the weight of
one recent skip from -0.5 to -0.33, and kept the lasting one. So that prior is now -0.375, its bound is -0.03 instead of -0.25, and
`repeated_skips` carries the promise about three skips.

## Speed in NumPy

The arithmetic of one ranking is about 0.5 million operations, or some 30 µs. The rest is several hundred array calls, of 1 to 2 µs each.
These means are from a loaded machine whose core speed varied by 1.6 times, so only the first step is certain.

| Step | Mean |
|---|--:|
| First version, 256 candidates | 1.35 ms |
| Plain loops for short lists; no zeroing of 65,536-entry tables | 0.80 to 0.84 ms |
| 192 candidates; one matrix form of the features instead of a table form and a batched one | 0.68 to 0.81 ms, against 0.77 to 1.03 ms just before |

What remains is flat: no line has a tenth of the time.

## Open

- The anchor features were chosen on taps, which all have strength 1. With dwells, a weak new anchor can displace a strong one and
  lower its own category. `reaction_fraction` in `workloads/feed-quality.toml` fell from 0.98 to 0.77, which no real log showed.
- Without orders and sales ranks, the library of a large catalog is only [a guess](library-server.md#a-catalog-without-sales-data). A synthetic log of 250,000 items
  with meaningless identifiers then scores 0.003, against 0.20 for item-kNN. Only popularity learned from devices can fix that.
- Retrieval ignores vectors, because 640 dot products are too slow in an interpreter. No real log with titles was available to price that.
- Two categories with the same 16-bit bucket are one category to the model, and to reserved tiles.
