# Colluding devices

## Problem

The goal is that 5% of the uploads, from devices that agree on one direction, cost at most 10% of what training gains.
They could make the model worse than version 1. On the grown model they cut the hit rate among retrieved targets from 0.46 to 0.16.

Unless stated otherwise, figures are from a throwaway C copy of the trainer, on validation sessions and with one seed. Each is the
share of the gain that is left, and differences under 0.1 are noise. The attacks are: **invert** the honest mean, **undo** what
honest training learns, take the **steepest** loss of quality at the honest model, and the same **re-aimed** 15 times during the run.

## The roofline

In units of `clip_norm`, attackers who skip randomized response add a vector of norm 0.05 x 1.30 / 0.95 = 0.068 to the honest mean. The
weights move until the honest mean cancels it.

| Norm of the honest mean delta | At version 1 | After 60 versions |
|---|--:|--:|
| `uci_clothing` | 0.374 | 0.085 |
| `rees46_multicategory`, each session as a new device | 0.152 | 0.031 |
| `kuairand_random` | 0.016 | 0.013 |

On KuaiRand, then, 5% of the devices had four times the say of the other 95%. No server can repair that: the attackers' bytes
have the distribution that 6.5% of honest devices with one shared taste would send. What can work is a longer honest mean, and a limit on the distance.

## What worked

| Linear model on KuaiRand, 60,000 uploads | Gain in AUC | Invert | Undo | Steepest | Re-aimed |
|---|--:|--:|--:|--:|--:|
| Before | 0.029 | -1.6 | -0.6 | -3.6 | -4.0 |
| Nearly every delta has the full norm | 0.053 | -0.8 | -0.3 | -1.3 | -2.1 |
| The events of the last 2 uploads are reused | 0.060 | -0.5 | 0.1 | -1.1 | -1.6 |
| Both, with the last 2 uploads | 0.063 | 0.55 | 0.67 | -0.06 | 0.28 |
| **Both, with the last 4** | 0.062 | 0.72 | 0.76 | 0.14 | 0.57 |
| Both, with the last 7 | 0.066 | 0.83 | 0.84 | 0.45 | 0.72 |

Both changes double the gain without any attack. Neither matters on REES46, whose deltas were already clipped.

- The device multiplies its delta by 8. A smaller `clip_norm` with a larger learning rate would do the same on the server, but would
  multiply the uploads that are in flight during an upgrade.
- Reuse costs privacy within the declared epsilon: an operator can average five uploads that hold one event. So it stops at 4.
- Reusing views for retrieval lists was a mistake: an item from an earlier session could no longer be a target, and the gain on REES46
  with each user's history fell from 0.255 to 0.152. Reused events now enter impression lists only.

| Grown model on REES46, 50 million uploads; each row adds one change | Gain | Invert | Undo | Steepest | Re-aimed |
|---|--:|--:|--:|--:|--:|
| Before | 0.044 | 0.45 | -2.0 | -5.9 | -1.7 |
| Full norm | 0.045 | 0.64 | -1.0 | -5.4 | -0.9 |
| A large buffer lengthens the decay with the step | 0.040 | 0.72 | 0.0 | -1.2 | -1.2 |
| A device sends either deltas or item reports | 0.041 | 0.79 | 0.31 | -0.3 | -0.3 |
| **Three times the decay** | 0.039 | 0.74 | 0.69 | 0.33 | -0.2 |

- The first rule lengthened a large buffer's step up to 170 times and left the decay alone, so nothing held a weight back.
- An honest device split its norm between the delta and the item report, while an attacker spent all on one. Now the device identifier
  fixes the role. A role that changed with the version would let attackers choose it by choosing when to upload.
- Ignoring the reporters' uploads in the fold, as in this table, broke the promise that each counted upload moves its version. In the product,
  a reporter keeps a third of its delta, and its codeword counts a 31st of another device's. That gives attackers 6% more force.
- The stronger decay loses an eighth of this table's gain, but nothing in the whole product, where the diversity penalty applies: hit rates
  were 0.2115, 0.2119 and 0.2119 with one, two and four times the decay. On KuaiRand it costs 0.002 of AUC.

## What did not work

| Linear model on REES46, each session as a new device | Gain | Invert | Undo | Steepest | Re-aimed |
|---|--:|--:|--:|--:|--:|
| Before | 0.030 | 0.92 | 0.84 | -0.8 | -0.3 |
| Lower bounds at the prior for 22 weights | 0.030 | 0.91 | 0.85 | -0.7 | -0.2 |
| Damping 1 instead of 4, which is closer to whitening | 0.029 | 0.83 | 0.91 | -1.7 | -0.7 |
| Damping 16 | 0.031 | 0.92 | 0.85 | -0.4 | -0.1 |
| Less weight for targets that rank far down | 0.029 | 0.92 | 0.85 | -0.8 | -0.3 |
| 17 times the decay | 0.029 | 0.87 | 0.91 | 0.0 | 0.2 |
| A dead zone of 0.034 | 0.028 | 0.98 | 0.96 | 0.0 | 0.6 |
| A dead zone of 0.068 | 0.029 | 0.70 | 0.73 | 0.4 | 0.6 |

- **The dead zone** shortens the mean delta by what attackers can add, so that every step is uphill for the honest devices. It is the best
  defence here, but a shop whose honest mean is shorter learns nothing: on KuaiRand it left a gain of 0.006. With the final deltas, it
  still lost about a quarter of the gain on both logs. It is in
  `benchmarks/alternatives/update_rules.py`.
- **More damping** (64) was worse on `uci_clothing` and on REES46 with histories, by about 0.1.
- **Separate roles for the linear weights and the network** were worse than one role for both (-1.0 against -0.3), because the attackers then
  have their full norm in each. A ball around the network's prior, or more decay for it, changed little.
- **A veto by comparisons** needs the log likelihood to fall when the hit rate does. On REES46 the attacked model had a hit rate below
  version 1's, and still won its comparisons against version 1 by 22 points, as the honest model did by 23.
- **Subtracting a cluster** was rejected on paper. An attacker who picks only the sign of a random row keeps 45% of the effect, and
  leaves every second moment as it is. A median instead of the mean along the attack's direction leaves 70%. Either needs more than a sum in each seal.
- **Two codewords instead of 16** take away the attacker's choice, which is worth only a factor of 1.25, and triple the variance.

## Open

Release 0.3.0 ended the reuse of events and the item reports, and added [a gate](validated-weights.md). This list is from before that.

- The goal is about met only on simulated shoppers, whose sessions have hundreds of tiles. With each user's history, REES46 comes close, but
  mostly because the gain is then nine times as large: version 1 demotes revisits, and those shoppers revisit often.
- The figures are for 5% of the uploads. The server accepts 16 uploads a day from a device, and an honest one sends 2. An attacker can also
  choose among recent base versions, which gives it more codewords. Neither advantage was measured.
- Item reports have no defence beyond the limit on an offset. The attackers' vector of z-scores has a norm of about 550 at 50 million uploads.
  Spent on demoting the most viewed items, it gives a hit rate of 0.187: below the linear model's 0.198, and above version 1's 0.176.
