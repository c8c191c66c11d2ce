# Where the time goes with three million devices

**Question.** Do 48 server cores serve the reference fleet of 3,000,000 devices, with the reference shop and 1M items, through a release and the loss of two machines, and what breaks first beyond that?
One 32-core host cannot answer it. At [100,000 devices a core](capacity-with-compiled-transport.md) the servers need 30 cores, and the generator needs 20 more.
Loopback also hides the cost of packets, which [was a third of the total](fleet-capacity.md#roofline) on separate machines.

**Answer for commit 31e690df: no.** On 48 cores the gateways collapsed for a minute at the switch of the feature space, before any loss, and the run exposed [a wrong answer](bug-upload-row-discarded.md).
66 cores did not collapse, but missed the p99 too, and the generator lagged in both runs. So no size is known at which this shop is well served on these machines.

## Method

The steps are those for [separate machines](../benchmarks/fleet/README.md#on-separate-machines), with `--seconds 200` and default settings. There were three store nodes of 2 cores, 14 or 20 gateway nodes of 3, and 24 generators of 4.
The busiest gateway was cut off 5 s after the release, and the store's leader 29 s later. Each size ran once.

The machines were AMD EPYC VMs (Zen 4) whose network runs in user space on their own cores, with an MTU of 60,000. A fixed loop took 0.52 to 1.48 s on them, and their hosts stole up to 65% of one machine's time.
After the first run, the four generators with the most steal were replaced; others then had as much. No server was replaced. The monitor takes 1.5% of the cores.

## The limit

| Work in a second | Bound for one | Cores before the release | During the refill |
|---|--:|--:|--:|
| 60,000 syncs, with 12,000 uploads | [14 µs](compiled-transport.md#the-roofline) | 0.8 | 0.8 |
| 5,000 TLS handshakes | [250 µs](node-cpu.md#roofline) | 1.3 | 1.3 |
| 190 to 230 MB over TCP, mostly 900 packs | [1.3 µs a KB](node-cpu.md#roofline) | 0.2 | 0.3 |
| 390 MB more in datagrams | 2.8 µs a KB, the sending and sealing of the first row | | 1.1 |
| **Bound for the workers** | | **2.3** | **3.5** |
| Workers, measured on 48 cores | | 17.0 | 16.7 |
| These machines' network, measured | | 11.7 | 12.0 |
| **Limit here: the bound and the network** | | **14** | **15.5** |
| **All servers' busy time, without steal** | | **33** | **31** |

The counts are measured, and the bounds are calculated from hot loops. So the cluster takes about twice the limit of these machines, and the workers five to seven times their bound.

## The table

Times of nodes are in seconds from the phase's start, with a resolution of 1 to 2 s; [the phases' definitions](../benchmarks/fleet/README.md) say when a node has finished. Percentages are of the gateway nodes' cores, until 90% had finished.
*Kernel* is system and softirq time, which is nearly all sending and receiving. No phase had more than 1% of disk waits, on store nodes either. *Runnable* is the workers' wait for a core, which overlaps the other columns.

| Cores | Phase | Limit | Half, 90%, last | Sync p50, p99 (ms) | Upload p50, p99 (ms) | User | Kernel | Steal | Idle | Runnable | Worker µs a sync | Packets a sync |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 48 | Start | 11 | 24, 25, 25 | | | 18 | 13 | 8 | 62 | 4 | | |
| | Steady | | | 18, 150 | 530, 1,400 | 37 | 31 | 14 | 19 | 35 | 264 | 5.5 |
| | Spread | 10 | 29, 29, 30 | 17, 140 | 520, 2,600 | 36 | 31 | 14 | 20 | 34 | 270 | 5.5 |
| | Switch | 0.4 | 2, 3, 3 | 60, **84,000** | 5,900, unanswered | 43 | 33 | 17 | 8 | 48 | 358 | 9.6 |
| | Loss of a gateway | 0.05 | Over half never | 33, **54,000** | 700, unanswered | 41 | 34 | 13 | 11 | 42 | 276 | 11.3 |
| | Loss of the leader | 1 | Over half never | 28, **26,000** | 650, 38,000 | 42 | 34 | 12 | 12 | 40 | 267 | 11.1 |
| | Refill | 60 | 37, 63, 164 | 19, 160 | 510, 2,900 | 40 | 33 | 8 | 19 | 35 | 270 | 10.7 |
| 66 | Start | 11 | 29, 30, 33 | | | 15 | 10 | 9 | 66 | 3 | | |
| | Steady | | | 13, 260 | 470, 900 | 27 | 25 | 13 | 35 | 21 | 318 | 5.6 |
| | Spread | 10 | 29, 29, 29 | 13, 340 | 460, 950 | 27 | 25 | 12 | 36 | 20 | 324 | 5.7 |
| | Switch | 0.4 | 2, 3, 4 | 29, 690 | 670, 5,400 | 44 | 29 | 12 | 14 | 38 | 450 | 9.9 |
| | Loss of a gateway | 0.05 | 10, 49, never | 17, 1,200 | 530, 3,200 | 34 | 29 | 11 | 26 | 29 | 346 | 11.2 |
| | Loss of the leader | 1 | 4, 34, never | 15, 320 | 530, 2,700 | 32 | 28 | 11 | 28 | 27 | 340 | 11.2 |
| | Refill | 60 | 32, 58, 83 | 13, 590 | 550, 2,700 | 32 | 27 | 10 | 30 | 25 | 334 | 11.1 |

The limits are the first store node's start; the re-encoding's 20 CPU seconds on two cores; one poll of the store; a device's hedge; an election; and one sync interval.
The refill's times are those until a scrolling device has the new space. All its vectors take an estimated 20.4 and 15.4 minutes, so no run sees the refill end.

| Cores | Sync p50, p99, worst 10 s (ms) | Generator lag p99 (ms) | Uploads checked | Misses |
|--:|--:|--:|--:|---|
| 48 | 30, 53,000, 87,000 | 98 | 3,261,890 | p99, window, upload p99, promises, refill, generator |
| 66 | 15, 660, 1,800 | 290 | 3,308,828 | p99, window, generator |

**On 66 cores, most of the p99 is the generator's.** The 14 generators with a lag of at most 10 ms each saw a p99 of 120 or 130 ms, which still misses. On 48 cores, all saw 53 s.

| Process | Gateway nodes, % of 42 cores | Store nodes, % of 6 cores | Store nodes with 20 gateway nodes |
|---|--:|--:|--:|
| Workers | 40 | 8 | 4 |
| The machines' network | 28 | 16 | 17 |
| The supervisor, with the store's proxy | 0.2 | 17 | 22 |
| etcd | | 10 | 12 |
| Aggregators | | 5 | 6 |
| Follower and control | 2 | 3 | 5 |

These are from the spread. In a profile of one saturated gateway, the workers had 65% of the samples: 23 in the interpreter, 11 in kernels, 5 in TLS, 4 each in libc and libcrypto, and most of the rest in Linux.

## Why the last were last

| Phase | Cause |
|---|---|
| Start | Waiting for others. Gateway nodes idle until the store serves, and then share the catalog's files, so they finish together. With an empty kernel cache, they took 28 to 70 s, and the last had the slowest processor |
| Spread | No tail. One store node encodes for 28 s, and every node has loaded the result 1 to 2 s later |
| Switch | No tail. The workers' queues delay it by a second or two |
| Losses on 66 cores | A slower machine. The one that never became normal had 57% steal, and took 1,070 µs a sync with a quarter of the mean load |
| Losses on 48 cores | More work on all. Even after the collapse, 3% to 5% of the rounds took over 50 ms |

## What breaks

1. **The switch doubles the packets within 3 s**, because every device starts its refill at once. On 66 cores, datagrams rose from 190,000 to 550,000 a second, and the gateways from 64% to 85% busy for 15 s.
   On 48 cores, loading the space alone had already taken them from 73% to 92%, and the p99 to between 240 and 850 ms.
2. **Retries then sustain the overload.** Sync datagrams rose from 56,000 to 104,000 a second, and uploads' from 11,000 to 27,000. Gateways deferred 15,000 requests a second and answered 51,000 syncs, and the slowest waited for over a minute.
   At the end of the run, the same machines answered 61,000 with 19% idle.
3. **Devices without a saved list can stop the store.** In a first attempt, the generator had only the store nodes' URLs, and no device has a list when a run starts. About 100,000 packets a second then saturated each store node's network
   threads, which starved etcd. It had not recovered after 85 s. That start is artificial, but an app should be configured with gateway nodes or a balancer.

**Wrong guesses.**
- That the loss of a machine is the hardest moment. Among 14 gateways it adds 8% to each, and the switch adds a third.
- That the network's cost follows the packets. Twice the packets took 12.0 cores instead of 11.7, because its tunnels batch them. It follows the wake-ups.
- That idle time is capacity. The same load took 17.0 cores in 42 workers and 19.5 in 60, so each worker costs about 0.14 cores by itself, and more machines return less than they add.

A third attempt was stopped because its generators started late.

## A sale day with 10,000,000 devices

This multiplies the measurements above by 3.3. Nothing was run at that size.

| Resource | Needed | What limits it |
|---|---|---|
| Syncs, handshakes | 200,000 and 17,000 a second | Gateway cores: 100 at one host's 100,000 devices a core, and over 200 on these VMs. Nothing is shared between gateways |
| Bytes sent | 10 Gbit/s, and 22 during a refill | Nearly half of the 10 are packs, which a CDN can serve. **Do not change the feature space on that day** |
| Uploads | 40,000 a second, and 55,000 in bursts | Aggregators took 34 µs for each, fixed costs included. With one of three store nodes lost, a burst takes 0.9 cores of each remaining aggregator, which is one process |
| Stored uploads | 160 million | The quota of 4 a device bounds them, and [the default store holds them](store-at-scale.md) |
| The store's proxy | 67 gateway nodes of 3 cores | **This is the first limit.** It took 1.0 cores for 14 nodes and 1.3 for 20 during the spread, and is one process on each store node. By that slope, three saturate at about 50 nodes, and two at 33 |

So it needs gateway nodes of 8 or more cores, store nodes of 4 that no device can reach, and five of those if bursts must survive a loss.

## The next question

Do the changes to the switch, to admission and to the store's reads prevent the collapse on 48 cores, and do two workers on three cores cost less than three?
One host cannot answer either, because both depend on the network's threads that share the gateways' cores.
