# Simulating and checking the item library

All runs were on a shared 32-core AMD EPYC machine with a load average of 20 to 120. Counts, bytes and quality are
meaningful there; latencies are upper bounds.

## Problem

A device used to hold 900 items, so the simulator could copy a pool, and the checker could trust the device's list of
candidates. A library has tens of thousands of items, takes half an hour of syncs to fill, and is wrong for good if one
overlay is missed.

## The fleet

Each simulator process fills one library and copies snapshots of it to returning devices. Set-up applies hours of churn in
four steps, with a snapshot after each, so that a device's first overlay has a realistic size.

- The first version replaced the insertions of those hours with image changes. Image changes favour best sellers, so that
  overstated replaced rows by an estimated third. Insertions and removals are now left out.
- Installs took a third of a process's CPU time, and half of that was compressing records that nobody would load. A
  simulated app now stores its items only if it may be killed or backed up.
- Generator lag p99 with 400 full clients is still 22 to 30 ms in six processes, against 7 to 11 ms in four on 0.1.0. It
  counts toward slate latency.
- We guessed that blocks follow overlays in a response, and attributed 4 KiB a minute of fills to replaced rows. They
  precede them.
- Re-rank p99 on slow phones rose above 10 ms. We guessed that the cause was comparing an install's CPU time with a gap in
  wall time. That was an error and is fixed, but the figure did not fall (24 and 28 ms at 8 times the CPU time).
- Three runs that started together each failed set-up. Ties between equally busy cores always went to the same core,
  which is the likely cause. They are now broken at random.

## The checker

A reference library for each device would cost megabytes, and delay the fleet. The checker instead links each tracked
device's responses into a chain, and replays 450 sampled chains after the run with its own install, retrieval and scoring
code. It then compares the device with the responses (D1, D2, D6), and the responses with the operator's changes (S5). Six
disruptions are tested, each with a mutation that the checker must detect.

## Slots for each category

With 3,000 categories, rounds of 12 items each took the whole library. Shoppers used up their own categories within a
session. One seed of `benchmarks.feed`, with 150 users, 1M items and a full library:

| Items of each category | Library | Intent coverage | Feed lift |
|--:|--:|--:|--:|
| Up to 12 | 29,200 | 0.888 | 1.56 |
| 4 | 29,400 | 0.972 | 2.33 |
| 4 | 21,800 | 0.956 | 2.14 |
| 4 | 18,900 | 0.959 | 2.23 |
| 4 | 15,600 | 0.931 | 1.95 |

The second and third rounds are now made only if they end within 8,192 slots.

## Library size against bytes

Coverage and lift are from `workloads/many-categories.toml`, and KiB per scrolling minute from
`workloads/reference-fleet.toml`. Synthetic display text takes 59 bytes an item when compressed.

| Library | Intent coverage | Feed lift | KiB a minute | Fills | Replaced rows | Price and stock |
|---|--:|--:|--:|--:|--:|--:|
| 0.1.0, no library | 0.656 to 0.673 | 1.70 to 1.73 | | | | |
| 29,400 items, 2.4 MB | 0.962 to 0.965 | 2.41 to 2.74 | 14.2 | 6.4 | 4.7 | 1.5 |
| 21,800 items | 0.952, 0.952 | 2.42, 2.68 | 10.3 | 5.0 | 2.6 | 1.3 |
| 18,900 items | 0.947, 0.947 | 2.37, 2.65 | not measured | | | |
| 15,600 items, 1.3 MB | 0.936 | 2.21 | 7.4 to 8.1 | 3.1 to 3.5 | 2.0 to 2.2 | 1.1 |

The 14.2 is from six simulated hours, with rounds of 12 and the overstated set-up churn. The last row is three seeds of
three days. The overloaded machine completed only three quarters of their syncs; the rest would add about 0.3 KiB. The
10.3 is one run of 18 simulated hours, whose 54 or so fills leave an error of about 0.7. No size met both 0.95 and 10 KiB.

The byte budget had overlooked whole rows. Image changes and removals are 7% of this workload's changes, but cost twice
what prices and stock do. That mix, and its Zipf exponent of 0.5, are assumptions that were fixed before the first run.

## Reaction

`reaction_fraction` fell from 0.98 to 0.73 at 200 categories, and to 0.83 to 0.87 at 3,000. With six anchor weights at
zero it was 0.95. Of the failures, 93% were a dwell on a category that already held all four anchors, where the weaker new
anchor displaces a stronger one. Weighting anchors as a moving average gave only 0.78.

## A sale

After a sale of 50,000 items, slate p99 was 0.3 to 1.8 s for 70 s, and 317 ms over the run. Sharing one overlay among all
cursors from before the sale, together with the smaller library, brought that to 169 ms at a generator lag of 53 ms. In
both runs, 99% of devices had each change within 72 s.

With 40,700 items, a Python device needs 110 ms to apply the sale, which stalls its simulator process: slate p99 was 583 ms with
40 full clients on two cores. With 2 full clients on three cores it was 167 ms, at a lag of 8 ms. The worst stall, of two seconds,
came 110 s after the sale, and its cause is unknown.

## Library size with prefix codes

[Prefix codes](library-protocol.md#prefix-codes-instead-of-deflate) cut a row from 83 to 45 bytes. These are runs of three
simulated days with 40,700 items, in KiB per scrolling minute:

| Seed | Cores | Syncs completed | Total | Fills | Replaced rows | Price and stock | Slates | Fill p99, minutes |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | Contended | 64,299 | 8.80 | 3.76 | 1.97 | 1.95 | 0.72 | 64 |
| 2 | Contended | 72,506 | 9.06 | 3.92 | 1.93 | 1.98 | 0.81 | 63 |
| 3 | Contended | 70,736 | 9.40 | 4.24 | 1.97 | 1.99 | 0.80 | 61 |
| 1 | Two of its own | 87,886 | 10.05 | 4.35 | 2.25 | 2.08 | 0.91 | 38 |

We chose that size from an estimate and the first row, and expected the missing syncs to add 0.7. They added 1.25: at 144 times
real speed, contention also shortens fills. Text then got a weight of 2.4 instead of 1.5, in a budget of 2.67 MB instead of 2.25.
That gives about 36,000 synthetic items, and leaves REES46 at 65,000. A new feature space now sends 430 KB of vectors instead of 260.
Twelve simulated hours at that size gave 9.14. So short a run overstates fills (4.87) and understates changes
(2.95). Scaling the last row's parts gave about 9.3. Two days (`--set run.duration_s=1200`) on seeds 1 to 3 then gave 9.16, 9.71 and 10.26,
with no safety violation.

The larger library did not raise intent coverage, which was 0.956 and 0.943 in `many-categories`, and 0.946 to 0.963 in the runs
above. Moving slots to small categories lowers it, so the misses are probably shoppers who have seen all of a larger category.
One seed of `benchmarks.feed` each, with 40,700 items:

| Change | Intent coverage before | After |
|---|--:|--:|
| 8 items of each category instead of 4 | 0.952 | 0.937 |
| 3 points of popularity less for each doubling of an item's rank within its category | 0.955 | 0.946 |
| 2 points more | 0.955 | 0.956 |
| A first round of one item a category, on new installations | 0.898 | 0.906 |

Seed 3 failed check S5 in 24 samples. Its five examples are one item at the plan's cutoff, held as unavailable although in stock.
We reproduced a harmless cause without a store, but could not confirm it for that run: the item loses its slot, and its successor is
removed before the device syncs. The slot was then only marked unavailable, and kept the old row. The check was not changed. Instead,
an overlay now empties such a slot, with a row that both SDKs already accepted.

## A store outage

`workloads/store-outage.toml` showed a retry storm. Without a quorum a gateway held each upload for 3 s, so its device hedged it to
every gateway, and was told to retry after a second. Every polling loop also retried etcd ten times a second.

| Change | Attempts for each request | CPU seconds of gateways | Of the other Python processes | Slate p99 |
|---|--:|--:|--:|---|
| None | 3.58 | 101 | 203 | 2.2 s, on contended cores |
| After 10 s of failures, refuse at once while one batch keeps trying; the delay is a quarter of the outage | 1.66 | 53 | 267 | 115 ms, on two cores |
| Also retry etcd every 0.4 s after a timeout | 1.66 | 55 | 169 | 29 ms, on three cores |

## A simulator that could not catch up

On too few cores, `late-deltas` had 96% full sessions instead of 10%. A late session ended at once, so the next one found a full
client free, whose cost sustained the lag. A session now lasts at least half of its drawn time. The next run had 11% at a lag of
5 s, but also less load.

## The soak

Three simulated days, 704 versions and three feature space changes on three nodes, before the prefix codes. The nodes' memory was
2,152 MiB at first, 2,723 after 40 hours and 2,739 at the end. One node's directory grew from 141 to 151 MiB, stepped once to 226,
which is about one more of etcd's 64 MB log files, and ended at 227.
