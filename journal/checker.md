# Checking 3 million devices without keeping their history

## Problem

A checker in the manner of Jepsen loads one history and searches it. The target run has 30 million syncs of about
17 KB in ten minutes: 500 GB, on hundreds of one-core machines that are already busy simulating devices. The checker
must also recompute each version, which needs every counted upload, whichever machine sent it.

All figures are CPU time on a shared, loaded host, from `python -m benchmarks.checker`.

## Where to check

| Option | To collect | Why |
|---|--:|---|
| Every record, checked centrally | 500 GB (computed) | Not collectable. Kept for small runs as `--history` |
| A ledger row for each upload, checked centrally | About 450 MB for 6M uploads (computed at 75 bytes) | Also 6M codewords to regenerate on one core, at about 45 µs each with the other checks: 270 s |
| **Streaming in each part; only sums travel** | 22 MB (measured) | Chosen. The verdict takes 5 to 8 s |

Two properties of the design make the last one exact. A device's records are all in one part, so every check on a
device or an upload is local. And the fold is linear in integer sums, so sums by counting version and base version
merge in any order. A property test splits one history into parts at random and expects the same verdict.

The limit is the decoding that any check needs: a CRC and a MessagePack decode for each message. Recording costs
13 to 19 µs a record, under 1% of a fleet process's core, so it was not optimized. Recomputing orders and codewords
waits until after the measured interval, where it cannot add to the generator's lag.

## Summary size

The first summary was 114 kB for 10,000 devices and 62 kB for 3,000: 62 MB for 1,000 parts. We had expected the
codeword sums to dominate. They did not: the 1 s latency windows were 113 kB of the 135 kB before compression,
because a window of 50 samples has nearly as many distinct buckets as samples.

| Change, each alone | 3,000 devices |
|---|--:|
| zlib, windows in 5% steps | 62 kB |
| lzma | 53 kB |
| bz2 | 48 kB |
| **zlib, with 22% steps below 20 ms** | 47 kB |

bz2 and lzma are optional in a Python build, and nothing is decided by a latency below 20 ms. The quantiles of the
whole run keep their 1% buckets.

## Learning each upload's outcome

Asking for every outcome costs a sync for each device that ever uploaded: in the target run, millions of slates in
the drain. Deriving outcomes from receipts and manifests is free, but never tests what gateways answer. The checker
derives all of them and compares each answer that a gateway did give. It also asks for 100 in each part, each
together with another device's receipt, which must be disowned.

## Uploads without an answer

One upload of unknown fate makes a version's weights uncheckable, and with 10% of responses lost, killed apps and
withdrawn consent there are many. Trying subsets is exponential. Instead the checker sends each such upload again
before the last publication: it gets the original's receipt, or is saved now. Those count as failures in
`upload_included_fraction`, since the device never delivered them. In a 90 s run on three nodes with those faults,
a killed node and a paused one, all 21 folds were recomputed, from 3,774 acknowledged uploads.

A transient refusal is treated as unknown too. It is definitive for one attempt, but a hedged copy of the request
may have reached another gateway.

The weights are compared to 3e-7, a few single-precision roundings. A tolerance of 1e-3 would hide a whole upload
in a large buffer. Counts alone would not do either: one lost upload and one counted twice cancel.

## Epsilon

A point estimate of epsilon from measured noise exceeds the true value in half of all runs, so a bound of 4 would
fail at random. The metric is the declared value unless the lower confidence bound (at 1e-8) exceeds it. With 1,500
uploads that catches a codebook that sends the median of three draws, and a separate test catches one that ignores
the delta's norm. For Gaussian noise the bound uses the coordinate of least variance, since pooling them would hide
one that is left clean.

## Does it catch real defects?

The tests plant violations in a history, which assumes that we know what a defect looks like on the wire. So we also
broke one line of the product in a scratch copy, and ran a 20 s simulation with about 1,200 uploads, 10% lost
responses, 10% duplicates and 30% late uploads. The unmodified product had no violation.

| Defect | Reported |
|---|---|
| The aggregator ignores earlier batches when it deduplicates | U3, 365 times; U8, 9 times |
| The fold ignores lag | U5, in 6 versions |
| Randomized response always keeps its input | P3; `upload_epsilon` 6.6 |
| The device drops the diversity penalty | D1, in 324 sampled orders |

D2 was not exercised in any simulation so far: a response carries its model, so no device held a slate without one.
Only its planted test and the device's own tests cover the fallback.

## What went wrong

- The reference scorer first listed features by index. The model's table was reordered within minutes, and every
  simulation crashed. It now computes features by name, and a weight count that does not match is a finding.
- The planted-violation tests use weights near the prior, where many features barely affect an order. A property
  test now compares the two scorers under random weights.
- Versions that were published before a run were reported as holding surplus uploads. They are now skipped.
- `undeclared_channel_auc` is noisy with few pairs: 0.525 with 20 pairs says little. The exact evidence is P2, which
  explains every sync field from earlier responses.
