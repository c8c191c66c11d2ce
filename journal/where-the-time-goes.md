# Where the time goes with three million devices

**Question.** Do 48 server cores serve the reference fleet of 3,000,000 devices, with the reference shop and 1M items, through a release and the loss of two machines, and what breaks first beyond that?
One 32-core host cannot answer it. At [100,000 devices a core](capacity-with-compiled-transport.md) the servers need 30 cores, and the generator needs 20 more.
Loopback also hides the cost of packets, which [was a third of the total](fleet-capacity.md#roofline) on separate machines.

**Answer: no.** With commit 31e690df, the gateways on 48 cores collapsed for a minute at the switch of the feature space, and the run exposed [a wrong answer](bug-upload-row-discarded.md).
With [the later changes](#after-the-changes), 48 cores no longer collapse, and miss with a p99 of 120 and 160 ms. 66 cores met the p99 in three runs of three, at 83 to 91 ms, and each time missed only the worst window, during which a generator lagged.
So no size has passed with this shop on these machines. [Later runs](three-million-devices.md) did not change that.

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

## The first table: 31e690df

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

## After the changes

**Question.** Do the changes to the switch, to admission and to the store's reads prevent the collapse on 48 cores, and do two workers on three cores cost less than three?
One host cannot answer either, because both depend on the network's threads that share the gateways' cores.

The method was the same, but these VMs were Zen 5, took 0.39 to 1.12 s for the fixed loop, and had less steal. The generator had followed the SDKs' new retries. **So the difference from the first table is not the code's alone.**
All five runs used the same machines, and every run is listed. None had a violation or a wrong answer in its 3.3 million uploads, valid tiles were 100%, and refills took under 16 minutes.

| Commit | Cores | Workers on a gateway | Sync p50, p99, worst 10 s (ms) | Lag p99 (ms) | Misses |
|---|--:|--:|--:|--:|---|
| cd689d2e | 48 | 3 | 13, 160, 1,400 | 12 | p99, window |
| ece399bf | 48 | 3 and 2, on half each | 13, 120, 360 | 6.9 | p99, window |
| 50034da5, with temporary logging | 66 | 2 | 11, 91, 500 | 9.2 | Window |
| f90e9bb5 with the fix below | 66 | 2 | 11, 85, 630 | 8.5 | Window |
| The same, with 23 generators | 66 | 2 | 11, 83, 280 | 13 | Window |

In the first, catalog changes began 42 s into the warm-up. In each worst window on 66 cores, the generators' lag reached 440 to 810 ms, so those misses do not show a fault of the servers.
One machine had by far the highest lag in the third and fourth runs. The last run left it out, and another then lagged.

| Run | Phase | Half, 90%, last | Sync p50, p99 (ms) | Upload p50, p99 (ms) | User | Kernel | Steal | Idle | Runnable | Worker µs a sync | Packets a sync | The last node |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Second, 48 | Start, with compilation | 39, 47, 60 | | | 29 | 7 | 1 | 63 | 2 | | | A store node, with two cores |
| | Steady | | 12, 87 | 450, 940 | 25 | 27 | 13 | 35 | 16 | 197 | 5.2 | |
| | Spread | 32, 32, 33 | 11, 120 | 440, 2,400 | 24 | 27 | 12 | 37 | 15 | 199 | 5.3 | 63% steal |
| | Switch | 1, 2, 2 | 22, 210 | 510, 4,400 | 40 | 33 | 10 | 16 | 30 | 286 | 10.4 | More work: 5% idle |
| | Loss of a gateway | 9, 32, 32 | 13, 170 | 480, 4,400 | 30 | 32 | 8 | 29 | 21 | 217 | 11.2 | 45% steal |
| | Loss of the leader | 4, 8, 8 | 14, 120 | 620, 4,400 | 29 | 32 | 7 | 32 | 20 | 210 | 11.3 | More work: 1.5 times the mean |
| | Refill | 31, 57, 78 | 14, 93 | 490, 2,800 | 29 | 31 | 10 | 30 | 20 | 211 | 10.8 | |
| Fourth, 66 | Start, with compilation | 41, 47, 55 | | | 29 | 7 | 3 | 61 | 1 | | | A store node |
| | Steady | | 9.6, 36 | 400, 780 | 18 | 22 | 6 | 53 | 5 | 221 | 5.3 | |
| | Spread | 30, 30, 30 | 9.3, 55 | 390, 800 | 18 | 22 | 7 | 52 | 5 | 227 | 5.4 | No tail |
| | Switch | 2, 2, 3 | 14, 150 | 460, 2,500 | 32 | 26 | 10 | 32 | 13 | 358 | 9.9 | No tail |
| | Loss of a gateway | 0, 6, 6 | 13, 97 | 440, 2,700 | 28 | 27 | 10 | 35 | 12 | 298 | 11.4 | 34% steal |
| | Loss of the leader | 3, 4, 28 | 12, 91 | 620, 3,500 | 23 | 25 | 10 | 42 | 9 | 244 | 11.4 | 28% steal |
| | Refill | 32, 58, 78 | 11, 72 | 520, 2,700 | 20 | 24 | 11 | 45 | 7 | 226 | 10.9 | |

During the refill on 48 cores, the workers took 13.1 cores and the network 11.3. All servers were busy for 25 cores, which is 1.7 times the limit of 15; the workers took 3.7 times their bound.

**A removal stalled every node that had several workers.** Three times in the first run, most gateways refused hundreds of syncs at once while a third idle. The third run logged each step of a worker's adoption of the catalog.
Reading a blob of a few KB took either 20 to 90 ms or 400 to 550 ms, each about half of the time, and independently on each node. The relay started equal ranges 0.5 s apart, so a worker that asked just after its sibling waited for that.
With a removal in the blob, the [lease](freshness-lease.md) then expired, 512 syncs waited, and the others were told to retry in a second. The benchmark on one host has one worker a node, and cannot show this.
Chunks are immutable, so the relay now reads them at once (875f0815). Seconds in which several nodes refused syncs like this and the p99 exceeded 250 ms fell from three in one run to none in two. A single node still did so once.

**Two workers on three cores** waited for a core 12% of the time, against 26% for three in the same run, and took 200 µs a sync against 214. The latter is within the machines' differences.
The default stays one a core, because a real network interface takes no such share.

**What stands in the way of 48 cores.**
- For 70 s after a loss, the p99 stays at 110 to 130 ms with a third of the time idle. The busiest of 14 gateways had a tenth of the devices, and each first waits for it. With one of 20, it is 85 to 110 ms. More and smaller nodes, or an earlier hedge, are untried.
- Loading the new space and the switch take the gateways from 62% to 84% busy for 15 s, with a p99 of about 220 ms.
- 48 cores were not run with the relay's fix, nor with two workers on every node.

Fewer cores and more devices were not run, since 48 cores already miss. Neither were 16 cores on one host, nor the load without UDP.

## A sale day with 10,000,000 devices

This multiplies the later measurements by 3.3. Nothing was run at that size.

| Resource | Needed | What limits it |
|---|---|---|
| Syncs, handshakes | 200,000 and 17,000 a second | **Gateway cores:** about 200 on these VMs, of which 90 are busy. Gateways share nothing but the store |
| Bytes sent | 9 Gbit/s, and 22 during a refill | Nearly half of the 9 are packs, which a CDN can serve. Do not change the feature space on that day |
| Uploads | 40,000 a second, and 55,000 in bursts | **The first limit that more gateways do not raise.** Aggregators took 20 to 30 µs for each, fixed costs included. After the leader's loss, one held most shards, with 0.17 cores. So it would need 0.55, and 0.75 in a burst, and it is one process |
| Stored uploads | 160 million | The quota of 4 a device bounds them, and [the default store holds them](store-at-scale.md) |
| Reads of 67 gateway nodes | About 0.4 cores | Followers and supervisors of two store nodes took 0.12 cores for 13 gateway nodes and 0.15 for 19. With 31e690df it was 0.44 and 0.56 |

So it needs store nodes of at least 4 cores that no device can reach. During the spread, the store nodes' supervisors seemed to take 0.7 cores with both 14 and 20 gateways, and under 0.1 during the refill.
I first took that for the proxy's cost, and so for the first limit. It was [the re-encoding command](three-million-devices.md#the-supervisors-07-cores-were-the-re-encoding), which the first table of processes also counts as the supervisor.
