# Item signals

## Problem

The server learned nothing about single items from devices. On `kuairand_random`, categories give a tap AUC of 0.60, and raw item tap
rates 0.67. A large catalog without orders or sales ranks got an arbitrary library. Figures are on validation sessions, with one seed.

## Where the report travels

A third kind of upload, with one item through local hashing, has a seventh of the codebook's variance. It was rejected on paper: it holds one
item where a vector holds hundreds, it takes uploads from the deltas, and every tally and checker would need the new kind.

Instead, a codeword gets a coordinate for every item. At first the report took whatever norm the delta left; now three devices in four give the report at least 94% of the norm, because of
[colluding devices](colluding-devices.md). Generating a million Gaussian coordinates for each upload is impossible, so they are a sum of four Walsh functions: the server adds
four numbers for an upload, which takes 2 µs, and runs one transform an hour. A single function would give every row the same alignment with a
one-item report.

## What a report holds

Tap AUC of a prototype with analytic noise for 50 million uploads, and half of the squared norm for the report:

| Report | Without noise | With noise | With noise, plus the category's rate |
|---|--:|--:|--:|
| Squared strengths of the session | 0.594 | 0.519 | 0.602 |
| Strengths of the last 48 events | 0.635 | 0.582 | 0.622 |
| Their taps only | 0.659 | 0.601 | 0.631 |
| **Their strengths minus the mean** | 0.656 | 0.617 | 0.637 |

With a quarter and a tenth of the squared norm, the last row gave 0.628 and 0.618.

Reporting an event again is what makes this work, and it has a price. A user with a single tap would send the same item in every upload, and an
operator could identify it after some ten uploads. That is within the declared epsilon, but not acceptable. So an event's value is limited to 2 / (2 + age), whose
squares sum to 2.6. The product, with that limit, reaches 0.629.

## From sums to popularity

Ranking items by their noisy sums would reshuffle the long tail every hour, and every device downloads each change. The server instead fits the
distribution of true values among items of equal popularity, and uses the posterior mean. Pure noise then moves at most one item in 1,000.
The result is an offset beside the shop's own popularity, so a new order history does not erase it, and it is not counted twice.

| Popularity per factor of e | 9 | 14 | 20, and offsets down to -32 | 14, without hysteresis |
|---|--:|--:|--:|--:|
| Hit rate on `rees46_multicategory` | 0.2150 | 0.2140 | 0.2114 | 0.2144 |

The first default was 14. Hysteresis ignored offsets under 8, so a smaller factor would hide weak signals.

## Pooling similar items

At 50 million uploads, a typical item of the long tail has a true z-score of 0.15, so nothing was learned about it. A brand of a hundred such items stands out.
The server now predicts each score from the item's popularity, category, brand and neighbouring identifiers, and fits one distribution for each stratum of
predictions. These runs use a throwaway C copy of the trainer, and the product's ranking. The linear model had 0.190 at the log's real size.

| Each row adds one change | Hit rate |
|---|--:|
| Bands of equal popularity | 0.2050 |
| No hysteresis | 0.2073 |
| Strata of predictions | 0.2088 |
| Offsets are logarithmic from a z-score of 0.15, not 0.5 | 0.2094 |
| The signal replaces the popularity from orders, instead of adding to it | 0.2117 |
| Hysteresis of 4; of 8 | 0.2119; 0.2091 |

Replacing is wrong for a shop whose reports come only from the feed, since they say nothing about demand. So the product replaces only as far
as the signals repeat the popularities, which gave 0.2100. A limit of 32 on the offset, instead of 64, gave 0.2104.

| | Bands | Pooled |
|---|--:|--:|
| REES46 with the noise of 5 million uploads | 0.1984 | 0.2008 |
| REES46 without orders | 0.2027 | 0.2066 |
| Tap AUC on KuaiRand | 0.6254 | 0.6290 |

The first pooled version moved a third of a million items on pure noise. It had two faults. The fitted distribution explains some noise as signal, so a stratum now needs a
log likelihood ratio of 10 against pure noise. And a leave-one-out mean falls with the item's own score, which sorted the strata by noise; predictions now come from other
folds. With a larger library, the final version has 0.2139 against 0.196, or 9%. Six further settings of its constants gave 0.2127 to 0.2135.

## Items that devices lack

The first design reported item numbers, which a device knows only for items that it holds. With 10,240 library slots, no orders and version 1's weights on
`rees46_multicategory`, the share of targets on the device stayed at 15.5%, and the hit rate rose only from 0.055 to 0.062. Other items are now
reported by a hash of their identifier, which gives 36.6% and 0.124. Hashing every item was rejected: different identifiers can have one code.

## Open

- A feed shows popular items more, and then hears more about them. Replaying a log cannot measure that loop; the lower limit of -32 is a precaution.
- Colluding devices can raise an item by up to 32, or 64 in a catalog without ranks: about 16,000 uploads among 50 million reach four standard deviations.
- On REES46 about half of the items get an offset. At 256 changes an hour, largest first, a cluster needs about five days for what the projection applies at once.
- No log was long or dense enough to tune the half-life, so the gain from following trends is not measured.
- A catalog without ranks gets its 512 best items into the library at once, but others only at the library's usual 12 an hour.

## Removed in 0.3.0

On two other shops' logs, item reports lost 0.1 points. Their sums were also outside the promises: stale uploads changed them, a restart lost them,
and neither an audit nor a rollback covered them. Repairing that would have meant storing 64 MB of sums with the versions.
