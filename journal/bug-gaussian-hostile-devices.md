# With `gaussian`, 5% of the devices reverse training

- **Found by** the measurements of [0.1.0](results-0.1.0.md), and again by a model-run review.
- **Cause.** At epsilon 4, each coordinate's noise is 2.79 times `clip_norm`. A valid payload may have 58 times that norm, all in one direction.
- **Fix.** None is possible on the server. The gate still decides what is served, because a comparison is the same bit under either mechanism.
- **Outcome.** It is an assumption of the guarantees, and its expected failure is deleted. Removing the mechanism was rejected: some privacy policies name it, stored settings select it,
  and the gate keeps the reversed weights from being served.

**Why no estimator helps.** Let `m` be the honest mean. The distributions `N(m, sigma^2)` and `N(-m, sigma^2)` have a total variation distance of
`2 Phi(|m| / sigma) - 1`. If that is at most 0.05 / 0.95, attackers can turn either into the same mixture by adding what it lacks of the other. The
server then sees identical uploads for opposite directions. That holds up to `|m|` = 0.184 of `clip_norm`. The
[measured means](colluding-devices.md#the-roofline) are 0.016 to 0.374 at first, and at most 0.085 after 60 versions. Only less noise helps, which is less privacy.

**Failed attempts.** Each figure is the estimate along `m` divided by `|m|`, for 100,000 synthetic uploads of 171 coordinates, averaged over three seeds.
The mirrored attack sends the missing part of the opposite distribution.

| Norm of `m` | Attack | Sum | Coordinates clipped at sigma | Median | Outliers on the first principal component removed |
|--:|---|--:|--:|--:|--:|
| 0.374 | The noise's whole norm | -3.9 | -6.2 | -5.5 | 0.69 |
| | Mirrored | 0.47 | 0.47 | 0.45 | 0.47 |
| 0.085 | The noise's whole norm | -21 | -31 | -27 | -0.37 |
| | Mirrored | -1.15 | -1.16 | -1.23 | -1.15 |
| 0.031 | The noise's whole norm | -58 | -85 | -77 | -2.8 |
| | Mirrored | -4.8 | -4.8 | -5.0 | -4.8 |

The last estimator resists only while the mean is unusually long, as it is in the test. It would also drop uploads whose receipts read `counted`.

**An attempt to refute this** confirmed the bound for single uploads, and the expected failure is back in `tests/open_bugs/test_hostile_devices.py`.

- A lower limit on the norm refuses honest payloads first, and the mirrored attack has their distribution.
- Compressing the noised delta on the device is post-processing, which cannot increase the distance.
- The bound omits that a device uploads repeatedly. With `k` uploads it falls to 0.184 / sqrt(`k`), so a mean of 0.031 needs 35 of each device, or 18 days, in which the mean must not change.
  The server would keep a sum for each device, which privacy forbids.
- Only refusing the mechanism removes the attack. Nodes with that documented setting would then not start, and attackers [can stop improvement](colluding-devices.md) under `codebook` too.
