# Three million devices on separate machines

## Problem

The target was 3 million well-served devices on 48 cores, and release 0.2.0 had failed on 220. **The smallest size that passed twice is 82 cores**, so the target is missed.
The runs use [the load generator](load-generator.md) with 1M items, and do not measure tiles. [node-cpu.md](node-cpu.md) has the figures of one host, and
[datagram-overload.md](datagram-overload.md) the overloads and outages.

The machines were AMD EPYC VMs, whose speeds differ by up to a factor of 4. Their network runs in user space, with an MTU of 60,000 unless stated.

## First runs

These single trials had machines of four cores, three more of which held the store.

| Run | Devices | Gateway cores | Slate p50, p99 (ms) | Lag p99 (ms) | Result |
|---|--:|--:|--:|--:|---|
| Release | 500,000 | 8 | unanswered | 6,000 | The generator collapsed. The checker could not yet read compact responses |
| No event | 290,000 | 8 | 20, 56 | 4.8 | Passed, 65% busy |
| Release and loss | 360,000 | 12, then 8 | 37, 630 | 170 | Survivors 93% busy, and the generator late |
| Release and loss | 270,000 | 12, then 8 | 290, unanswered | 11,000 | Surge 1 |
| Release and loss | 270,000 | 12, then 8 | 35, 350 | 4.4 | Surge 2 |
| Release and loss | 270,000 | 12, then 8 | 27, 150 | 4.6 | 53 to 94 ms before the loss, and 120 to 200 after it |
| Cold start | 3,000,000 | 100 | | | [No gateway became ready](gateway-start.md) |
| Release and two losses, 600 s | 3,000,000 | 100, then 96 | 20, 90 | 4.8 | Passed on 112 cores |

In the last, the lost gateway was only the fifth busiest, the gateway nodes started 3 s apart, and the source mixed two commits.

**Surge 1: a library that grows.** Its catalog was planned by an older commit, so the re-encoding enlarged the library from 116 to 117 blocks. A device
that lacked a block counted as a new installation and got its vectors at once. While the pack was being encoded, it also synced every 2 s.
Now only a device that lacks half of its library skips its turn.

**Surge 2: a new plan.** In the same situation, devices then synced every 15 s, and got 72,000 datagrams a second instead of 34,000. That is the interval
for a backlog of details. A worker now shortens at most 50 intervals a second. The next run used a new catalog, so only a unit test covers this limit.

## Full size

Three store nodes had two cores each, and each gateway node four. All started at once, the gateways with empty disks, and with default settings. In each run of 600 s, the feature
space changed within 45 s. The gateway with the most syncs was cut off at about 130 s, and the store's leader at 185 s. The first two runs used partitions, and the others dropped all that those nodes sent.

| Source | Cores in all | Share of the lost gateway | Sync p50, p99, p99.9 (ms) | Lag p99 (ms) | Adoption; refill | Result |
|---|--:|--:|--:|--:|--:|---|
| 62b332b with rounds of 7 ms | 74 | 15% | 16, 120, 1,200 | 5.5 | 71 s; 13.9 min | Missed |
| 5adf8cd with the first two changes below | 74 | 10% | 15, 110, 240 | 5.7 | | Missed. One of the 24 generator machines failed late in the run, so the history was not checked |
| 78c4af9 | 82 | 9% | 13, 80, 140 | 6.8 | 70 s; 14.6 min | Passed |
| **d31e428** | **82** | 9% | 10, **75**, 140 | 6.3 | 71 s; 14.3 min | **Passed** |
| **d31e428** | **82** | 8% | 9.5, **73**, 130 | 4.5 | 70 s; 14.3 min | **Passed** |

The checker found no violation in the 8.1 million uploads of each checked run. Sizes of 78, 64 and 48 cores were not run. The catalog had been imported by e8e8adf.
From the third run on, the generator's returning devices remember the round trip of a recent sync instead of one from the cluster's cold start, which changes when they leave a lost gateway.

With an **MTU of 1,500** on each machine's interface, four gateway nodes of two cores went through a release and the loss of the busiest, in runs of 200 s:

| Devices | Sync p99 of each run (ms) | Source |
|--:|--:|---|
| 150,000 | 73 | As in the second run above |
| 210,000 | 90, 99 | As in the second and third. In the latter, the release came 2 s before the measured interval |
| **180,000** | **73, 75, 74** | d31e428 |

## Changes

| Change | Gain by itself |
|---|---|
| A node's weight is at most 1.5 times the configured one | The fastest machine's share fell from 15% to 10%. Returning devices try a lost gateway first, so that share sets the p99 afterwards: about 98 ms before, and 85 with both changes and shorter rounds. The price is higher utilization on the others |
| A worker that is 87% busy postpones refills of vectors | Refills in a release's first minute fell by 30%. The p99 of its second to fourth 10 s fell from 150-250 ms to 110, not separated from shorter pauses of the garbage collector |
| All workers adopt a stream of catalog changes at the same multiples of 6 s | Syncs that were refused for a later revision fell from 481 a second to 56 |
| The proxy [merges the gateways' calls](gateway-start.md#idle-gateways) | Store nodes need two cores instead of four |
| Rounds of 7 ms instead of 21, on two of four machines in one run | The p99 of an attempt was 28 and 30 ms instead of 52 and 77. No cost in CPU time showed above the noise |
| Three workers on four cores: **not kept** | Two machines needed 22% less CPU time for a sync. With the machines swapped, no gain was left: their speed varies that much by itself |

Wrong guess: that rounds of 21 ms were worth their latency. An earlier trial had suggested a saving of 3% to 22%. But a device waits 1.5 round trips and 40 ms for a lost gateway,
and then needs one or two more.

## Roofline

Measured in the first run of d31e428, during the refill and after both losses. The floors are from [node-cpu.md](node-cpu.md#roofline) and the reference fleet's definition.

| Resource | Floor | Before the release | During the refill |
|---|--:|--:|--:|
| Syncs a second | 56,400 | 57,300 | 62,000. The rest follow packs and hidden blocks |
| Response datagrams a second | 61,600, one for each sync and upload | 158,000 | 221,000 |
| Packets a second on the gateways: sent, received | | | 274,000, 140,000 |
| TLS handshakes a second | 1,700, and 2,500 more for a refill in 20 minutes | 1,890 | 5,360 |
| MB a second: datagrams, TCP | 360 in all at 7 KiB a minute, and 330 more for that refill | 156, 159 | 232, 594 |
| Worker CPU for each sync, uploads and packs included | 83 µs, or 5 cores | | 564 µs, or 35 cores |
| Cores for the user-space network | | | 14.6, or 35 µs a packet |
| Busy cores on the gateways; on each store node | | | 54 of 72; 0.65 |

With 48 cores, 38 remain for gateways after a loss, and 29 may be busy at this utilization. The network and the machines' other work take 19 of those, which would leave the
workers 160 µs for a sync. With 64 cores they would have 340. Wrong guess: that syncs would cost what they did in the prototype, which held 80,000 devices a core
without a store, a release or a loss.

The generator's returning devices carry no unfinished details from earlier sessions, so it downloads about 15% less than `benchmarks.download_bytes` calculates.
