# The main job and its failures at full size

**Questions.** With the bug fixes of 0.5.1, and then with its work on speed:

1. Do 48 server cores serve 3,000,000 devices through a release and the loss of two machines, and where does the time go?
2. What do 3,000,000 devices see when the zone of the store's leader is lost, and when all servers lose power?
3. Does a surge still collapse machines whose packets cost what a cloud machine's do?
4. What breaks first on a sale day of 10,000,000 devices?

One host cannot answer them: [the generator alone needs 26 cores](three-million-devices.md#one-host) for 3,000,000 devices, loopback hides the cost of packets, and killing processes loses no unsynchronized write.

## Method

The steps are those for [separate machines](../benchmarks/fleet/README.md#on-separate-machines), with the reference shop and 1M items. There were three store nodes of 2 cores, 14 or 15 gateway nodes of 3 cores with `gateway.worker_count = 2`, and 12 generators of 8 cores, in three zones.
They were AMD EPYC VMs whose network runs in user space on their own cores, with an MTU of 60,000, and whose speeds differ by up to a factor of 2. No machine was selected or replaced for its steal time.
In `capacity --seconds 200`, the busiest gateway node was cut off about 5 s after the release, and the store's leader 29 s later.

## Where the time goes with the bug fixes: 35e79eca

48 cores miss, with a p99 of 170 ms and 1,200 in the worst 10 s. The generators' lag had a p99 of 8.9 ms. All 3,302,723 acknowledged uploads were counted once, and no answer was wrong.
The columns and limits are those of [the first table](where-the-time-goes.md#the-first-table-31e690df), with percentages of all 48 cores. No phase waited for a disk.

| Phase | Limit | Half, 90%, last | Sync p50, p99 (ms) | Upload p50, p99 (ms) | User | Kernel | Steal | Idle | Runnable | Worker µs a sync | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Steady | | | 12, 94 | 480, 1,200 | 28 | 30 | 12 | 30 | 15 | 227 | |
| Spread | 10 | 30, 30, 30 | 12, 96 | 460, 1,100 | 27 | 29 | 12 | 32 | 14 | 231 | All wait for the one re-encoding |
| Switch | 0.4 | 2, 2, 3 | 21, 220 | 560, 4,600 | 36 | 33 | 10 | 21 | 21 | 289 | 53% steal |
| Loss of a gateway | 0.05 | 34, never, never | 15, 180 | 510, 3,000 | 30 | 31 | 10 | 28 | 16 | 228 | Over 1% of several nodes' rounds exceed 50 ms |
| Loss of the leader | 1 | 18, never, never | 15, 140 | 510, 3,000 | 30 | 31 | 10 | 28 | 15 | 226 | The same |
| Refill | 60 | | 14, 110 | 490, 2,700 | 29 | 31 | 8 | 31 | 14 | 225 | |

The servers were busy for 28 cores, against [a limit](where-the-time-goes.md#the-limit) of 15 on these machines. The steady p99 is already 94 ms, because three gateways lost a third to a half of their time to their hosts.
The leader's loss no longer stops the gateways. After the gateway's loss, uploads stay at 2.8 s to the end.

## After the work on speed: 1eda78b4

From here on, one gateway node that had lost half of its time to its host was replaced. Its successor often lost a third. All runs are listed, and **none lost or doubled an upload, or gave a wrong answer.**

| Settings of the gateway nodes | Sync p50, p99, worst 10 s (ms) | Upload p50, p99 (ms) | Lag p99 (ms) | Checked uploads |
|---|--:|--:|--:|--:|
| As above | 13, **150, 970** | 500, 2,000 | 9.0 | 3,298,118 |
| `gateway.niceness = 0` and `aggregation.small_batch_delay_seconds = 0.3` | 13, **180, 1,300** | 340, 2,500 | 6.1 | 3,303,830 |
| As above, with 745b94c5 and [paced packs](../benchmarks/alternatives/paced_packs.patch) | 14, **260, 890** | 540, 2,500 | 12 | 3,302,865 |

In the third, two generators lagged, and the others had a p99 of 120 to 150 ms. Nodes shed about a quarter as many datagrams at the adoption, and the bursts of `retry_elsewhere` were gone.

This is the first of them. One generator lost half of its time during the switch and the first loss.

| Phase | Limit | Half, 90%, last | Sync p50, p99 (ms) | Upload p50, p99 (ms) | User | Kernel | Steal | Idle | Runnable | Worker µs a sync | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Steady | | | 11, 72 | 540, 2,200 | 26 | 30 | 8 | 36 | 14 | 214 | |
| Spread | 10 | 45, 45, 45 | 11, 85 | 490, 2,000 | 25 | 29 | 9 | 37 | 12 | 216 | All wait for the one re-encoding |
| Switch | 0.4 | 2, 4, 7 | 18, 360 | 560, 2,800 | 36 | 33 | 6 | 24 | 19 | 253 | A store node, with almost no devices |
| Loss of a gateway | 0.05 | 12, 47, 47 | 14, 430 | 490, 2,500 | 30 | 32 | 5 | 33 | 14 | 223 | Slow rounds, with 30% idle |
| Loss of the leader | 1 | 2, 18, 60 | 13, 130 | 510, 2,500 | 29 | 32 | 5 | 33 | 13 | 220 | The same, with 26% |
| Refill | 60 | | 13, 96 | 490, 990 | 29 | 32 | 6 | 32 | 14 | 217 | |

**What stands in the way of 48 cores.** Two stalls of 1 to 2 s hit every node in the same second, at the adoption of the re-encoded catalog and about 10 s after the release ([space-switch.md](space-switch.md)).
Nodes then shed thousands of datagrams while they have idle cores. Without those seconds, the p99 after a loss is still 85 to 130 ms: a tenth of the devices first wait for the lost node, and then meet machines with steal time.

**Wrong guess.** The stalls coincide with runnable background threads, so I suspected a thread of low priority that holds the GIL. The second run had no priorities, and the same stalls.

## Surges

Two gateway nodes and the store nodes saturated at 22,000 syncs a second (`saturation --devices 300000 --rate 35000`). After a surge they served up to 27,000, so percentages of that are a fifth lower.
The normal load was 420,000 devices, which the sizing guide allows, and 500,000 in the first row. The last column leaves out the first 10 s.

| Commit | Surge | Goodput; worst 10 s | Attempts a sync | Scrolling p99; over UDP (s) | Steal before it | Lag p99 (ms) | p99 afterwards (ms) |
|---|---|--:|--:|--:|--:|--:|--:|
| 86f88813 | 3 × 26,000 | 66%; 47% | 2.02 | 55; 33 | 22% | 4 | 240 to 1,300 |
| 1eda78b4 | 3 × 22,000 | 100%; 90% | 1.94 | 4.2; 1.3 | 8% | 4 | 200 to 250 |
| 1eda78b4 | The same, without the retry port | 81%; 73% | 1.99 | 42; 1.5 | 21% | 4 | 360 to 1,100 |
| e4712d04 | 3 × 22,000 | 77%; 62% | 2.02 | 27; 2.7 | 11% | 3 to 16, by machine | 170 to 1,100 |
| 1eda78b4 | 10 × 22,000 | 58%; 41% | 2.1 | Unanswered | 16% | **1,800** | Unanswered |

- **No threefold surge collapses any more, and none meets every target.** The last commit has the [review's](review-retry-budget.md) third datagram. Single runs cannot separate its cost from the machines' steal time.
- The scrolling devices that wait are those without UDP. They share the generators' 12 addresses, so they get no priority.
- No run was normal within 50 s. The surge leaves 2.6 to 2.9 million waiting sessions, which keep the cores saturated for over three minutes. Why new syncs then exceed 100 ms was not traced.
- **After the tenfold surge, service got worse:** 4,700 to 8,100 slates a second for the remaining minute, under 140,000 to 190,000 datagrams a second from 12 million waiting sessions. That is a collapse, and it is open.

## A zone's loss and a power loss

These had 3,000,000 devices and 15 gateway nodes. The generators' lag had a p99 of at most 15 ms over each run, and of up to 210 ms in a window of the first power loss.

| The leader's zone is cut off | Sync p99 of the worst 10 s | Longest upload | Upload p99: before; after a minute | Refused as `overloaded` |
|---|--:|--:|--:|--:|
| 0.5.0, earlier | 34 s | 31 s | 0.8; 3.3 s | 105,000 |
| 165e3e9a | 180 ms | **14 s** | 0.84; **1.1 s** | 130 |
| e4712d04, with 11% of steal instead of 4% | 1,200 ms | **13 s** | 1.9; **1.2 s** | 630 |
| Target | 2 s | 12 s | 1 s | |

In both runs, a few first syncs were still unanswered at the end, because of the retry budget.

| All servers lose power for 6 to 7 s | Gateway nodes' first syncs | Normal for good | A second overload | p99 of the syncs that began in the outage |
|---|--:|--:|---|--:|
| 0.5.0, earlier | 27 s | 108 s | Yes | |
| 86f88813 | **20 to 23 s** | **47 s** | No | 96 s |
| 1eda78b4 | 8 to **14 s**, median 11 | 29 s | No | 93 s |
| e4712d04 | 10 to **13 s**, median 11 | **83 s**, and first after 31 | No, but a p99 of 110 and 130 ms in two windows | 99 s |
| Target | 12 s | 45 s | No | |

After the run of 86f88813, `operate` restarts 12 s after its node, because it had taken half of that node's cores during the election. The last column is the retry budget's price.

## A sale day: 10,000,000 devices

`steady --seconds 120` with a3b2a481 was **well served** by 47 gateway nodes and the same store nodes, which is 147 cores. It had no release and no fault, and ran once.
It served 192,000 syncs and 40,000 uploads a second, with a p99 of 78 ms and 120 in the worst 10 s. The 34 generators lagged by 7.2 ms, and all 7,814,863 acknowledged uploads were counted once.

**Uploads give way first, on the store node that holds two of the four shards and the leader.** It was 19% idle: its aggregator took 0.46 cores, etcd 0.32 and the machine's network 0.45.
Its shards missed their deadline of 1.5 s several times, so the upload p99 was 2.6 s instead of 0.8. The other two aggregators took 0.19 cores each. After a store node's loss, two nodes would carry that, which was not tried.

## Deferrals on separate machines

**The question.** On one host, [deferring a surge's excess](overload-signal.md) answered 40% fewer syncs than silence, with a lagging generator. What does it cost where packets have their real price, and does a tenfold surge now end?
The smallest cluster for that has the three store nodes, two gateway nodes and eight generators.

These are all runs, with three times 22,000 syncs a second. None lost or doubled an upload, or gave a wrong answer. The first four had one set of VMs, with 15% to 22% of steal time, and the others a second, with 3% to 7%.
With *new* networks, the third of the returning devices that have a new address also have no UDP status: `benchmarks/alternatives/unknown_networks.patch`. The last column leaves out the first 20 s.

| Commit | Design | Networks | Goodput; worst 10 s | Attempts a sync | Scrolling p99; over UDP (s) | Worst lag p99 (ms) | p99 afterwards (ms) |
|---|---|---|--:|--:|--:|--:|--:|
| 2931df1b | Silence, two attempts | Known | 58%; 51% | 2.05 | 44; 4.7 | 9 | 510 to 1,100 |
| 2931df1b | | New | 18%; 8% | 3.02 | Unanswered | **520** | Unanswered |
| 2e730b9a | Deferrals, six attempts | Known | 41%; 34% | 2.41 | 61; 55 | 10 | 660 to 1,800 |
| 2e730b9a | | New | 13%; 5% | 3.69 | Unanswered | **640** | Unanswered |
| 8e11bfdc | That, and no probe in the first round | Known | 58%; 50% | 2.09 | 41; 7.6 | 7 | 140 to 240 |
| 8e11bfdc | | New | 52%; 47% | 4.41 | Unanswered | **5,700** | Unanswered |
| The next | **Nor in the second** | New | 52%; 43% | 2.09 | 53; 9.5 | 11 | 380 to 410 |

- **Deferrals cost a third of the goodput** on the same machines. The model was wrong that a deferral replaces the early retry: with a deferral for nearly every unserved session, each still sent two datagrams.
- **With new networks, both designs collapsed,** so the earlier runs were too optimistic. The model had 52% for the deferrals. An unknown network's probe left before the deferral arrived, and 17,000 handshakes a second took the time for deferring.
- **Wrong guess:** waiting for one round would suffice. 5,900 probes a second still tipped the gateways over, and their deferrals fell from 36,000 a second to 4,400. After two rounds, there are 300 to 1,900.
- **The cost** is 2 to 5 s instead of 0.3 for a session's first sync on an unknown network that blocks UDP, by the rules. A device without a slate still probes at once. Three tests of the earlier rule now state this one.
- **The margin is unknown.** Once deferrals fail, each session sends six attempts, so a somewhat greater surge may tip over too. The goodput fell steadily in the last run. No tenfold surge was run.
