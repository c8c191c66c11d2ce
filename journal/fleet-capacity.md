# Capacity with datagrams and packs

## Problem

The targets were 3 million well-served devices on 48 cores, and five times the devices per core of release 0.2.0 on one host. **Both are missed.**
Every run here is a single trial of [the load generator](load-generator.md) with 1M items, so no load counts as confirmed.

## Separate machines

The machines were 4-core AMD EPYC VMs, whose speeds differ by up to a factor of 2. Their network runs in user space, with an MTU of 60,000.
Three more of them were store nodes, with almost no devices except in the first run.

| Run | Devices | Gateway cores | Slate p50, p99 (ms) | Lag p99 (ms) | Result |
|---|--:|--:|--:|--:|---|
| Release | 500,000 | 8 | unanswered | 6,000 | The generator collapsed. The checker could not yet read compact responses |
| No event | 290,000 | 8 | 20, 56 | 4.8 | Passed, 65% busy |
| Release and loss | 360,000 | 12, then 8 | 37, 630 | 170 | Survivors 93% busy, and the generator late |
| Release and loss | 270,000 | 12, then 8 | 290, unanswered | 11,000 | Surge 1 |
| Release and loss | 270,000 | 12, then 8 | 35, 350 | 4.4 | Surge 2 |
| Release and loss | 270,000 | 12, then 8 | 27, 150 | 4.6 | 53 to 94 ms before the loss, and 120 to 200 after it |
| Cold start | 3,000,000 | 100 | | | No gateway became ready |
| **Release and two losses, 600 s** | **3,000,000** | **100, then 96** | **20, 90** | 4.8 | **Passed on 112 cores** |

In the last run, the space changed at 85 s, a gateway was cut off at 209 s, and the store's leader at 269 s. Adoption took 71 s, and the pace of
refills implies 13 scrolling minutes. The checker found no violation in 8,147,273 uploads, whose p99 was 2.5 s. The slate p99.9 was 920 ms, and seven
10 s windows had a p99 above 100 ms. Release 0.2.0 failed on 220 cores, with a slower generator. Three things make the run easier than the target's:

- The gateway was chosen during the warm-up. When lost, it was the fifth busiest, with 90% of the busiest one's connections.
- The gateway nodes started 3 s apart.
- Tiles were not measured.

**Surge 1: a library that grows.** Its catalog was planned by an older commit, so the re-encoding enlarged the library from 116 to 117 blocks. A device
that lacked a block counted as a new installation and got its vectors at once. While the pack was being encoded, it also synced every 2 s.
Now only a device that lacks half of its library skips its turn.

**Surge 2: a new plan.** In the same situation, devices then synced every 15 s, and got 72,000 datagrams a second instead of 34,000. That is the interval
for a backlog of details. A worker now shortens at most 50 intervals a second. The next run used a new catalog, so only a unit test covers this limit.

**The cold start is unsolved.** Twenty-five gateway nodes with empty disks, started at once, were not ready after 200 s. Their reads of the store timed out,
while each store node's supervisor used 1.1 cores and its machine 5 to 11 GB. The code suggests a cause, which was not confirmed: chunk sharing stops after
three slow peers, and after 30 s each process of a node downloads the catalog for itself.

**Why losing one of three gateways fails.** A returning device tries its stored first gateway, and the next only after 1.5 round trips and 40 ms. With a
third of the sessions affected, that wait sets the p99. With one in 25, it raised the p99 from 57 ms to 110 for a minute, and then to 85.

## Changes

| Change | Gain by itself |
|---|---|
| Rounds of 15 and 25 ms instead of 7.8, switched during one run | From 2.03 cores to 1.77 and 1.59 on a slow machine, which also lost 6% of its devices. From 1.85 to 1.82 and 1.79 on a fast one. A busy worker now uses up to 21 ms for datagrams |
| Four workers on four cores instead of five | Not separated |
| A GIL switch interval of 0.3 ms | Not separated |

## Roofline

Measured in the full-size run, during the refill. The floors are from [datagrams.md](datagrams.md#roofline) and the reference fleet's definition.

| Resource | Floor | Measured |
|---|--:|--:|
| Syncs a second | 56,400 | 63,100. The rest follow packs and hidden blocks |
| Response datagrams for each request | 1 | 3.8, or 263,000 a second |
| TLS handshakes a second | About 4,200: 1,700, and a refill in 20 minutes | 5,600 |
| Bytes a second | | 282 MB in datagrams, and 635 MB over TCP |
| Worker CPU for each sync, uploads and packs included | 70 to 110 µs in a saturated worker, without either | 610 µs, or 38 cores |
| Busy cores on the gateways; on each store node | | 62 of 96; 2 to 2.4 |

The tunnels take 16 of those cores. So 64 provisioned cores cannot pass, and 48 would need half the cost. The profile is flat. During a refill, a worker spent 32%
on building answers, 24% on HTTPS and packs, 15% on encrypting and sending datagrams, and 7% on encoding packs. A third of the first share was cache misses for
the related items of orders. Those and the packs have since become cheaper. Wrong guess: that syncs would cost what they did in the prototype, which held
80,000 devices a core without a store, a release or a loss.

## One host

Four nodes had one core each, on a 32-core AMD EPYC VM. These trials and the rates ran at the same time, on separate cores.

| Release | Devices a core | Result |
|---|--:|---|
| 0.2.0 | 43,000 | Missed: p99 150 ms, with nodes 89% busy before the release |
| 0.3.0 | 100,000 | Collapsed: nodes were 92% busy before the release, and then 2,000 of 7,500 syncs a second were answered. The generator also ran out of sockets |
| 0.3.0 | 150,000 | The run ended with an exception, whose cause was not recorded |

Equal utilization at 2.3 times the devices suggests a gain near 2, but no passing load was found for either release. I did not establish whether the
gateways or the generator caused the collapse.

| Rate for each server CPU second, one round | SplitRank | Peer | Ratio | Target |
|---|--:|--:|--:|--:|
| Slates over plaintext HTTP, against FastAPI with Faiss | 9,049 | 1,739 | 5.2 | 10 |
| Slates in datagrams, at 6,700 a second | 7,496 | 1,739 | 4.3 | |
| Uploads in datagrams, against Flower | 5,017 | 1,068 | 4.7 | 8 |

Release 0.2.0 had 8.7 and 5.8 on a quiet host. Its catalog had no related items, and its uploads were not encrypted. The drop was not profiled.

## Not measured

An MTU of 1,500, the fleet without UDP, the three transports side by side, overload, blocked UDP, power loss, two sites, and a mobile network.
[The commands](../benchmarks/fleet/README.md) exist, but those scenarios have not been run.
