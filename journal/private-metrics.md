# Private metrics

## Problem

A shop could compare arms by its orders, but could not learn the feed's tap rate, because taps never leave the phone. The goal was tap and cart rates by
version, arm, surface and campaign, without more epsilon. With 1,000,000 counters, a rate of 4% was to be known to 0.2 points overall and to about 0.5 in each of 40 cells.

Figures are from `python -m benchmarks.learning.private_metrics STUDY`, at epsilon 4. "Points" are half the width of a 95% interval, in percentage points.
Options without figures were rejected by reasoning, and not built.

## The mechanism

The study `mechanisms` has 400 trials of 25,000 counters about one source. Session lengths are log-normal, short sessions tap more often, and the mean of the sessions' rates is 4%.

| Mechanism | Points, reach 100% | Points, reach 40% | Mean |
|---|--:|--:|--:|
| **One tile of the session, randomized response over absent, shown, tapped and carted** | **0.34** | **0.74** | 4.0 |
| One of three questions, one randomized bit | 0.51 | 0.95 | 4.0 |
| The device picks a source that it saw, and hides it in randomized response over 40 values | 0.55 | 1.27 | 4.0 |
| Optimized unary encoding of the same outcomes | 0.58 | 1.32 | 4.0 |
| Laplace noise on the session's shares of the outcomes | 1.26 | 2.88 | 4.0 |
| One tile of the session padded to 128, which estimates taps divided by tiles | 0.68 | 4.66 | 3.2, 2.7 |

Reporting one tile looks wasteful, but sampling alone costs 0.24 of the 0.34 points, and a mechanism that keeps the whole session pays more in noise.

The last row is the familiar click-through rate, which is 3.0% here. It needs a cap. Sessions above the cap bias it, and a surface with 10 tiles answers "absent" almost always. A cap for each
surface would be a setting that nobody can tune without the events. The product therefore reports the mean of the sessions' rates. The two differ by a whole point in this population, so the manual says which it is.

The source travels in the clear, so it must not follow from behaviour. It is drawn from the operator's list of surfaces, not from those that the app opened, and from the campaigns by their dates, not by their daily caps.
Half go to the home feed, whose rows also serve versions. With 32 campaigns, a uniform draw would leave it 3% of the counters.

## Accuracy

A rate is a ratio of two noisy counts. Its interval inverts a score test, whose variance is that under the tested rate. A variance from the observed counts would be almost 0 for a cart rate whenever no counter says "carted",
which is the case for 11% of the rows with 100 counters. While the reach may be 0, the rates are unknown.

The study `fleet` runs 100 seeds of 1,000,000 counters over five sources and eight arms. NumPy draws the sessions and the noise, and the product's fold and report do the rest.

| Source | Reach | Counters of an arm | Tap rate, all arms | Tap rate, one arm | Intervals that hold it, of 800 arms |
|---|--:|--:|--:|--:|--:|
| Home feed | 100% | 62,500 | 0.08 | 0.22 | 94.8% |
| Boost | 90% | 15,600 | 0.17 | 0.47 | 95.3% |
| Pin | 70% | 15,600 | 0.20 | 0.57 | 94.3% |
| Similar tiles | 50% | 15,600 | 0.26 | **0.74** | 94.1% |
| Category page | 20% | 15,600 | 0.58 | **1.64** | 95.5% |

Of all 4,500 intervals of each kind, 94.8% hold the tap rate, 95.5% the cart rate and 95.2% the reach. With 10,000 counters, where an arm has 156, those are 96.6%, 97.4% and 95.3%.
The home feed's own row held the tap rate in only 90 of the 100 seeds, at both sizes. On 1,000 further seeds of 1,000,000 counters it did in 95.0%, so that was chance.

The target of 0.5 holds for a cell that most sessions reach, and with 15,600 counters is **missed below a reach of about 80%**. Absent sessions cost twice: they tell nothing, and they add noise. No mechanism above avoids that.

The study `devices` runs 100 seeds of 1,500 whole sessions on the Python SDK. Of 300 intervals each, 95% hold the tap rate, 98% the cart rate and 94% the reach.

`benchmarks.learning.privacy_audit` bounds the counter's epsilon from below by 3.91, and that of a counter weakened to 4.2 by 4.13.

## Which sessions

A device's budget covers its first two sessions in 24 hours. Two rules keep the sample the same in every arm:

- The counter is drawn before a due comparison, which then waits for the next upload. Otherwise the cohort's first sessions would be missing.
- A frozen arm does not train, so all five of its daily sessions would have had budget. It now spends the budget on the sessions without a counter too. Making all of its uploads counters would
  sample the same sessions, but weigh that arm ten times in the totals.

Tiles of earlier sessions could wait for a counter, as training events do. That needs room in the stored behaviour record, and labels for arms that have changed since. They are kept only in memory instead.
A counter marks its events as uploaded, so an event still enters at most one upload and one comparison.

## What training loses

The study `training` has the training weights' gain over version 1, in points, as means of three seeds. Counters take their share of every buffer.

| Log | Uploads | No counters | 10% | 30% |
|---|--:|--:|--:|--:|
| REES46, hit rate | 10,000 | 0.85 | 0.82 | 0.77 |
| | 60,000 | 0.85 | 0.84 | 0.84 |
| KuaiRand, AUC | 10,000 | 1.89 | 1.74 | 1.41 |
| | 60,000 | 5.45 | 5.38 | 5.09 |

A tenth costs 3% to 8% of the gain while uploads are scarce, and 1% to 2% later. The gate was not replayed. Its trials lose the votes of devices whose only uploads of a round are counters.
Counters are off until the operator sets a fraction, because a shop's consent text may cover only training.

## On the server

A counter is a fourth kind of upload, so receipts, deduplication, quotas, files and backups needed no change, and neither did the gateway. The device repeats the codes of its arms from its rules.
Seals and erased rows keep a count for each distinct payload. The commit of a version adds them to one record for the day, which makes the totals exactly once, and consistent in any backup.

| Option | Why not |
|---|---|
| Counts in the manifest | Manifests are public, and are kept forever |
| A record for each version | A report of a month would read 8,640 records |
| Joint cells of all experiments and versions | 4,096 combinations of arms for each source. The day has only the margins |
| Deleting days by their date | One publisher with a wrong clock would delete them all. The 100 last written days stay |

The study `server` took these CPU times in three runs, in microseconds an upload, with 13 sources, 27 combinations of arms and 50 base versions:

| Counters | Verdicts | Seal |
|--:|--:|--:|
| 0% | 0.62, 0.60, 0.79 | 2.3, 2.2, 3.0 |
| 10% | 0.95, 1.01, 1.13 | 2.4, 18.5, 3.0 |
| 100% | 1.98, 2.99, 2.71 | 0.8, 1.1, 1.1 |

The 18.5 is one pause of 0.1 s, probably a garbage collection of the benchmark's heap. A fold of 360,000 counters, which is five minutes at peak, takes 0.28 s. Together that is about 0.5 us for each upload at a tenth, or 0.6% of a core at 12,000 uploads a second.

## Hostile devices

A label is checked at the fold against the names that the settings have had, so forged labels create no cells, and a counter counts for one arm of an experiment. The quota allows a token 4 uploads a day.
So `m` tokens shift a row with `n` daily counters that reached it by at most about `4.3 m / n`. With 4,000,000 counters a day on the home feed, 1,000 tokens shift it by 0.1 points, and a campaign with 330,000 by 1.3.

An attacker sends only counters, all about one row. Deriving the draw from the device's identifier and a daily seed would let the server refuse 95% of those, or more. It was not built: a device's sessions would be sampled together,
and the aggregator would need each device's list of sources as it was when the counter was made.

A second look found no cheaper fix. Apps of 0.5.0 draw freely, and an attacker can pose as one, so a verified draw helps only once their counters are refused. A quota of one counter a day
would divide the shift by just 4, and would refuse honest second sessions. `test_tokens_cannot_exceed_the_counter_fraction_for_one_campaign` is the expected failure.

## Earlier releases

- **Servers.** A node of 0.4.0 would seal a counter as nothing, and cannot read a tally or a seal with another field. So that field is omitted while it is empty, and aggregators refuse counters until the first `metrics set`, which needs every node upgraded.
  msgspec's `omit_defaults` does nothing for arrays, so `omit_empty_last_field` does it.
- **Apps.** An SDK of 0.4.0 ignores the new rules, but stores their digest. After the app's upgrade, no gateway would have sent them again. Rules with counters therefore have a digest of 7 bytes, by which a device sees that it lacks them.
  A digest that depends on the request's protocol level would have doubled the gateway's variants.

Both SDKs of 0.4.0 uploaded deltas to a cluster with a fraction of 1, and the new SDKs then sent counters from the same storage. The decoders of 0.4.0 read the seals, manifests and settings of a cluster without counters. These were single runs, and are not in the test suite.

The TypeScript bundle grew by 810 bytes gzipped.
