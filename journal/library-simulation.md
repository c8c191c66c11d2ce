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
