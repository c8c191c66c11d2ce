# A model that uses 50 million uploads

## Problem

On validation sessions of `rees46_multicategory`, the linear model had a hit rate of 0.199 after 44,000 uploads, and 0.201
after a projected 50 million. A large shop's traffic was wasted.

Figures are hit rates at 10 on those sessions, with 65,280 items on the device and one seed, unless stated otherwise.
Differences under 0.001 are noise. "Prototype" means throwaway PyTorch code without the diversity penalty.

## What each change gains

These are from the product's projection to 50 million uploads.

| Change | Hit rate | Own gain |
|---|--:|--:|
| None | 0.2011 | |
| Longer steps for large buffers | 0.2048 | +0.0037 |
| Those, and the network | | +0.0018 |
| Those, and [item signals](item-signals.md) | | +0.0036 |
| All three | 0.2140 | |

The two middle rows are from a run that trained with each user's earlier sessions (0.2028, 0.2046, 0.2064, and 0.2106 for all).
The total is 6.4%, against a goal of 10%; [pooling the item signals](item-signals.md#pooling-similar-items) later raised it. Even without privacy noise, the prototype's network and item signals
together gave only 6.4% over a linear model that was fitted the same way.

## The network

| Prototype, fitted on raw events | Hit rate |
|---|--:|
| Linear | 0.2095 |
| A hidden layer of 8 or 32 units over the 43 features | 0.2112, 0.2130 |
| Candidate against each of 2 events: 8 units with 8 or 12 inputs | 0.2141, 0.2158 |
| 4 events and 18 inputs: 8 or 24 units | 0.2160, 0.2174 |
| 8 events, 24 units and a second layer | 0.2159 |

The gain comes from comparing the candidate with single events, which the moving averages hide. Size adds little, and the
learned weight of the third event was 0.02. So the product has 120 network weights. On `kuairand_random` the network
gains nothing (tap AUC 0.6287 without it, 0.6290 with it); its one skip has no measured gain on either log.

An interpreter cannot run it on 192 candidates, so it adjusts the best 32; 64 gained nothing (0.2099 against 0.2100).
A hard cutoff would make scores depend on rounding, and no other client could reproduce them, so the adjustment fades in.
Training the linear weights through the network gained nothing either (0.2087 against 0.2100), and left them worse alone (0.2031
against 0.2067). They are therefore trained alone, which also makes shrinking the model safe.

## The step was the limit, not the noise

The wrong guess was that privacy noise would limit the network. With the old rule it gained only 0.001 at 50 million uploads,
because a buffer of 170,000 took the same small step as one of 1,000, and a day has only 288 versions. The fold now lengthens a large
buffer's step up to a fixed size. It needs no state, unlike Adam, whose moments would triple every manifest.

| Prototype: step limit, in units of the noise of 1,000 uploads | None | 1 | 2 | 4 |
|---|--:|--:|--:|--:|
| Linear | 0.2041 | 0.2062 | 0.2065 | |
| With a network whose delta is a fifth of the linear one | 0.2052 | 0.2071 | 0.2077 | 0.2085 |
| With one whose delta is as long | | | 0.2102 | 0.2103 |

The linear weights use 1 and the network 4. Momentum (0.2093) and a clip norm of 1 (0.2106) gained nothing. In the product, so did twice
the limits (0.2145), half the network's rates (0.2146), and 16 units on 4 anchors (0.2147).

At 97,000 uploads the prototype's network gave 0.2029 against 0.2022. The gate of 5 million uploads a day is set by the item
signals, and is an estimate from their noise: sizes between those two were not measured.

## Personal weights

| Prototype | Empty history | With the user's earlier sessions |
|---|--:|--:|
| None | 0.2065 | 0.2317 |
| Each session's delta, with rate 0.125 and decay 0.8 | 0.2076 | 0.2327 |
| Rate 0.5 | 0.2066 | 0.2287 |
| A step after every tap, best setting | 0.2097 | 0.2343 |

The gain is small but costs no extra training, since the upload's delta is reused. A step after every tap would put training on the event path.
The history itself, which the product already kept, is worth twenty times as much.

A second attempt looked only at users with several sessions, in the product's code. It also tried personal category biases, since 48
interests cover only a few minutes of a feed.

| Rates of the feature weights and of the biases | REES46, 17,447 targets after 3 or more uploads | Tap rate of 220 simulated users, sessions 3 to 6 |
|---|--:|--:|
| None | 0.2200 | 0.137 |
| **0.125 and 0** | 0.2209 | 0.138 |
| 0.25 and 0 | 0.2209 | |
| 0 and 1 to 3 | 0.2201 | 0.135 to 0.128 |

**Personal weights have no measurable gain**: 0.4% and 1% are within the noise. Personal biases lose.

## Sessions over the budget

Keeping their deltas would be compact, but a delta from yesterday's version would then be uploaded under today's. So the device keeps
the events, at 10 KB in the behaviour record. In the prototype, raising the share of nonzero deltas from 36% to 60% gave 0.2034 against 0.2022 at
97,000 uploads. That models a shop with five sessions a day; the gain was not isolated on a real log.

## Bytes

With its reference, the grown model is 2,328 bytes against 1,368. Float16 weights would swallow small steps, so that a counted upload
could change nothing. Instead, one device in ten gets the reference and sends all comparisons. The mean is now 1,280 bytes, and 752 for the linear model.

## Speed: a miss

The network takes about 16% of the time from an event to the new order in Python, and 15% in Hermes. Neither meets its target. In Python, about 1% came from
cheaper anchors and 16-bit comparisons, which were dropped; no line has a twentieth of the time. In Hermes, the linear scores take 43%, and retrieval 11%. Reaching
the targets needs fewer features or candidates, or compiled code.

## Training made a new shop worse

In the demo, the first 1,500 uploads cost simulated shoppers 8% to 14% of their taps. Real logs of views could not show it. These are expected tap
rates of 1,000 whole sessions, to within about 0.0015, after 0, 1,000 and 5,000 uploads. Each row includes those above it.

| Change | Synthetic, 20,000 items | A Shopify export, 997 items |
|---|--:|--:|
| None (220 sessions; 0 and 3,000 uploads) | 0.102, 0.092 | 0.080, 0.065 |
| `price_deviation` at least 0 | 0.099, 0.090, 0.094 | 0.078, 0.077, 0.081 |
| Labels are cubed | 0.099, 0.097, 0.100 | 0.078, 0.079, 0.082 |
| Three anchor weights at least at their prior | 0.099, 0.099, 0.101 | 0.078, 0.079, 0.081 |
| Anchor features from views outside the feed only | 0.097, 0.099, 0.109 | 0.075, 0.079, 0.082 |

The likely causes: an item in a category of one or two has no price deviation, so a negative weight favours tiny categories; and short dwells flatten the scores
until the diversity penalty dominates. A catalog-wide median for small categories also fixed the first, and was not needed beside the bound.

The last change was made for another defect. A dwell could displace a stronger anchor of its own category, so only 73% of strong signals moved their
category the right way. Ignoring the strength gave 87%, equal shares 88%, anchors from taps and views 90%, and from views only 96%. The price is that a tap
in the feed no longer gets features 35 to 41, and no real log of a shopping feed was available to measure that.

## Rejected: a warm-up for the category biases

On a Shopify catalog without sales ranks, one trained model lost 12.4% of the tap rate, and gained 3.2% with its category
biases zeroed. Random biases of the same size lost 1% to 12%. We therefore scaled the biases' step by
`(d - 1) / (max_step_divisor - 1)`. Once anchors came from views only, that made the demo's gain worse: -2.9, 0.1, 0.6, 0.7,
2.0 and 6.1% with the warm-up, against 3.0, 6.1, 6.6 and 10.2% without it. The biases carry signal as well as noise.

## A long dwell had no effect on a full history

Only 94% of strong signals moved their category the right way, against 98% before the library. The wrong guess was a negative weight
for `lasting_category`: a lower bound of 0.5 gave 90.6% against 89.9% after five versions. In most failures, over 40 of the 48 interests had the dwell's category. A slate used to
run out of a category, and a library does not. The moving averages were then at their maximum, where even dwells of a second kept them.

Now every interest decays the averages at least as one of strength `c` does, so a run of short dwells lowers them.

| `c`; 200,000 items, 200 categories | 0 | 0.25 | 0.3125 | 0.35 | 0.5 |
|---|--:|--:|--:|--:|--:|
| Reactions with version 1 | 0.962 | 0.966 | 0.972 | 0.965 | 0.945 |
| Reactions after five versions | 0.899 | 0.945 | 0.956 | 0.970 | 0.960 |
| Tap rate after five versions, to within 0.003 | 0.136 | 0.136 | 0.135 | 0.139 | 0.140 |

The default is 0.36, the strength of a dwell of 3 s. Views and taps are unaffected. It may have a price: with 0.35, the tap rate was 0.105 against 0.109 with
version 1, and 0.136 against 0.143 after 60 versions. In most of the remaining failures, the category fills over half of the last 8 tiles, so the diversity penalty ranks it last either way.

## The demo's gain was inside its sampling error

On the Shopify export, the demo reported no gain in about one run of seven. Eight trainings gave 0.083 to 0.091 against 0.082 for
version 1. Their deviation, 0.0022, is about the sampling error of 500 sessions. The true gain is only about 6%, and 60 versions give no
more than 5. Twice the step (0.085) and frozen biases (0.085) were worse than the default (0.0875). So the demo now plays further held-out
sessions, up to six for each user, until the gain or the loss is 2.5 standard errors. Its check is unchanged.

## Removed in 0.3.0

Each part had to gain half a point on validation sessions to stay. These figures are from release 0.2.0, with one seed, 20,000 targets and no item reports.

| | REES46 hit rate | Online Retail hit rate | KuaiRand AUC |
|---|--:|--:|--:|
| Linear; with the network, at 50 million uploads | 0.2028; 0.2049 | 0.0619; 0.0620 | 0.5925; 0.5933 |
| Shared; personal weights, with each user's history | 0.2202; 0.2209 | 0.0607; 0.0607 | |

Both are now in `benchmarks/alternatives/`, whose scripts repeated the decision through the SDK's feed after the changes to ranking in 0.3.0. The sample has the same size.

| Hit rate | REES46 | Online Retail |
|---|--:|--:|
| Linear at 50 million uploads; with a network fitted without privacy noise | 0.2036; 0.2053 | 0.2759; 0.2793 |
| Linear at the log's own size; with such a network | 0.2027; 0.2051 | 0.2729; 0.2782 |
| Shared; personal weights, with each user's history | 0.2261; 0.2265 | 0.2728; 0.2728 |

The second row was run first, and gains 0.53 points on Online Retail. It credits the network with the absence of noise, which a shop of that size
does not have, so the first row was added. Online Retail has no user identifiers, and so says nothing of personal weights.
