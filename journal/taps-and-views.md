# Taps, views and the first weights

## Problem

The evaluation reported each tap as a view outside the feed, and hid viewed items itself. An app that reported taps on tiles got 0.166
instead of 0.199 on `rees46_multicategory`, and training with displayed tiles gained little. The evaluation now calls the SDK's feed.

Figures are hit rates in percent on **validation** sessions with one seed, each table on its own sample. Simulated figures are from 150
sessions of 160 tiles on 30,000 items. "Reaction" is the share of long dwells and quick skips that move their category in the right direction.
No feature was added, so the schema is unchanged, and a client of 0.2.0 ranks with the same weights and its own anchors.

## Anchors

| Simulated shoppers, with the priors | Tap rate | Reaction |
|---|--:|--:|
| Only views are anchors; no related items | 0.100 | 0.979 |
| Taps too | 0.118 | 0.967 |
| Related items instead | 0.105 | 0.927 |
| Both | 0.121 | 0.947 |
| Both, and a dwell relates nothing | 0.122 | 0.962 |
| **Both, and a dwell relates with its squared strength, without aging the taps** | 0.118 | 0.969 |

The last keeps a dwell effective in a catalog without categories.

## Training with displayed tiles

Each training session displayed ten tiles before each tap, and skipped the others. A tap that the feed missed was reported as a view.

| Retrieval lists | `rees46`, 9,000 uploads | `uci_clothing`, 5,100 |
|---|--:|--:|
| Untrained | 18.0 | 19.7 |
| No displayed tiles | 20.2 | 44.9 |
| For views of undisplayed items only, as before | 20.2 | 43.6 |
| **For taps and views, without skips in their history** | 20.6 | 44.8 |
| The same with skips | 20.5 | 45.0 |
| The same without impression lists | 20.3 | 45.4 |
| Missed taps reported as taps on tiles | 17.9 | 44.0 |

The last row is the real cause: a tile that the feed did not choose beats the tiles that it did, which teaches the model to distrust itself.
The SDK therefore records a tap on a tile that the session did not return as a view.

## The first weights

The gate accepts training late on a small log, so the starting point matters. Sets of weights were compared on five variants of three logs.

| | `rees46` | Shuffled identifiers | No orders | `online_retail` | `uci_clothing` | Reaction |
|---|--:|--:|--:|--:|--:|--:|
| Priors | 17.7 | 13.6 | 15.0 | 25.4 | 17.3 | 0.968 |
| Fitted to all five | 19.4 | 14.9 | 17.1 | 26.1 | 37.3 | |
| Fitted to the last two | 15.7 | 9.8 | 11.8 | 26.0 | 39.9 | |
| 16 weights moved toward the joint fit | 19.9 | 14.5 | 17.9 | 25.7 | 32.8 | 0.902 |
| **9 weights moved less far** | 19.8 | 13.7 | 17.6 | 25.4 | 28.3 | 0.958 |

A fit transfers poorly between shops, so the step is small, and its figures on these logs are optimistic. An import fits the shop's own weights.
A fit to 100 buyers passed its test on 100 others and then ranked taps no better than the priors, so orders need 1,000 held-out buyers.

## Product pages

A page's related items lead the next tiles. Forcing all of them lost 0.1 to 2.8 points, so those that the library already relates to the item
are left to the model. With 2,500 items held, four tiles raised 16.8 to 19.0, and seven to 19.4. With 29,000 held, they gave 22.8 and 22.7 against 22.8.
