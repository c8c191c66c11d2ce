# Experiments and campaigns

A shop could not compare this feed with another, and an item raised to `sales_rank=1` reached 4 of 200 first slates. The
gateway had about 1 us and no download to spare. Figures are from `python -m benchmarks.experiments`, on a shared machine.
Options without figures were rejected by reasoning, and not built.

## Frozen weights

- **Serve the old version to the arm.** A device that enters the arm would go back in version order.
- **Stop updating the arm's devices.** Each would keep different weights, and a re-encoding would strand them all.
- **Serve the old weights under the latest number.** One number would have two contents.
- **Chosen: send them beside the latest version, without a number.** The arm does not train, because its deltas would
  name a base version whose weights did not choose the tiles.

## Assignment

Cumulative thresholds on a hash move devices between later arms when an earlier arm grows. An experiment therefore stores
the owner of each of 10,000 buckets, and a change exchanges buckets only with the control arm. The unit is already a hash, so
one multiplication by a constant from the experiment's name suffices; a test checks four experiments for independence.

## What a boost is

A bonus on the score does nothing for an item that retrieval misses, has no meaning in server order, and changes its
effect whenever learning rescales the weights. A boost is instead a share of the tiles, which the model fills from the list.
That also makes a campaign the backend's named candidate list. All three actions only narrow the selectable rows, so the
model and its training are unchanged.

## Delivery

Promoted items in every slate would cost 13,891 bytes a sync for 512 short synthetic items. Sending them again with the
rules would cost that for each price change. They are instead a second small library with the same overlays: one price change
is 42 bytes, and an unchanged sync has 12 more bytes in its request and none in its response.

| Experiments | Promoted items | Added time for an unchanged sync, two runs |
|--:|--:|--:|
| 0 | 0 | 0.51, 0.57 us |
| 1 | 16 | 1.15, 1.66 us |
| 4 | 512 | 1.24, 1.46 us |

These leave out the decoding of the request's two new fields and of the token's codes. Rules are identified by a digest, so a
change for one region resends nothing elsewhere. A digest has no order, so a gateway that is cut off from the store could undo
a rollout; the request also has the revision, and such a gateway answers `retry_elsewhere`.

## Intervals

Welch's test estimates each arm's variance from that arm. A small arm usually lacks the rare large orders, so its mean and
its variance are both too low. The report instead puts a Wilson interval on the arm's share of the total, with the variance that
random assignment gives. Below are the false positives for revenue in 2,000 A/A tests of 20,000 devices, of which 5% buy for
a log-normal amount. Those for conversion were 4.8% to 5.1%.

| Arm's fraction | Sigma | Welch | Chosen |
|--:|--:|--:|--:|
| 0.5 | 1 | 4.6% | 4.6% |
| 0.5 | 2 | 3.8% | 3.7% |
| 0.1 | 1 | 7.4% | 6.5% |
| 0.1 | 2 | 14.8% | 6.8% |
| 0.01 | 1 | 17.1% | 3.8% |
| 0.01 | 2 | 41.1% | 3.7% |

With equal arms and sigma 1, a gain of 30% was found in 99.6% of tests by conversion, and in 78% by revenue.

The first interval for one arm's revenue per device had Welch's flaw, and covered the true mean in only 61% to 95% of these
tests. With the larger of the arm's and the pooled order size, it covers 92% to 98%.

## A failure

In Hermes, the TypeScript feed stopped at the first re-ranked campaign tile, although it passed in Node: the rows came from
`Int32Array.from` of a `Set`. Only the conformance vectors, which run in both engines, showed it.
