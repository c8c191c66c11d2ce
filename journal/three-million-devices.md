# Three million devices on one host and on separate machines

**Problem.** Three figures of 0.5.0 were unmeasured or missed: 3,000,000 devices on 16 cores of one host, the same on 48 cores of separate machines, and the rates against other systems.
[The earlier runs](where-the-time-goes.md) had also left two observations open.

**Result.** Slates reach their target against Faiss, and the other targets are missed. No cluster has passed with 3,000,000 devices. The most that passed here is 1,875,000 on ten cores, in one run of two.

## One host

Commit 05e092b6 ran on an idle 32-core AMD EPYC VM, with 1M items and two cores and two workers for each node. The rule was fixed beforehand: start with 2,400,000 on 16 cores, and after a miss give the generator
more cores, at the target's 187,500 devices a server core. Every run is listed, and none had a wrong answer or a violation.

```sh
python -m benchmarks.fleet.parallel --directory D --nodes 8 --node-cores 2 --phases reference:150000
python -m benchmarks.fleet.parallel --directory D --nodes 5 --node-cores 2 --phases reference:187500
```

| Devices | Server, generator cores | p99, worst 10 s (ms) | Lag p99 (ms) | Idle after the loss: servers, generator | The VM's wait for its host | Misses |
|--:|--:|--:|--:|--:|--:|---|
| 2,400,000 | 16, 16 | 2,300, 3,700 | 2,000 | 28%, 0.4% | 6 s | p99, window, generator |
| 1,875,000 | 10, 22 | 76, 110 | 3.5 | 16%, 26% | 8 s | None |
| 1,875,000 | 10, 22 | 96, 1,200 | 5.5 | 8%, 24% | 143 s | Window |

- **The generator bounds this test.** After the release it took a core for 115,000 devices, not the expected 150,000. So 3,000,000 need 26 cores beside the servers' 16, and were not run.
- **Two workers on a node cost little more than one.** They took 105% to 109% of a core for 375,000 devices before the release, where one took 52% for 200,000 [in other runs](capacity-after-the-stalls.md), so about a tenth more for each device. A node took 1.8 GiB.
- The missed window began 3 s after the loss, when the survivors were 8% idle and the host was busier. It was not traced.

## Separate machines

**Question.** What is the smallest cluster that serves 3,000,000 devices through a release and the loss of two machines, twice in two runs?
The earlier runs never tried 48 cores with the relay's fix or with two workers on every node, and lagging generators spoiled those on 66. One host cannot answer it, as shown above.

[The method](where-the-time-goes.md#method) was the same, with `gateway.worker_count = 2` on each gateway node of three cores. The busiest gateway was cut off 7 to 19 s after the release instead of 5.
The VMs were Zen 4, like those of the first table and unlike the faster ones of the second. Before each run, the gateways and generators were those with the least steal in a probe of 15 s or in the previous run.

| Run | Commit | Cores | Generators | Sync p50, p99, worst 10 s (ms) | Lag p99 (ms) | p99 of generators with a lag of at most 10 ms | Highest steal: a gateway, a generator | Promises |
|--:|---|--:|--:|--:|--:|--:|--:|---|
| 1 | ca4f2ccd | 48 | 24 | 14, 170, 1,200 | 17 | 130 to 150 | 37%, 25% | Not checked |
| 2 | ca4f2ccd | 66 | 25 | 14, 240, 870 | 62 | 120 to 130 | 46%, 37% | Kept |
| 3 | 4d1e06cc | 84 | 34 | 13, 140, 530 | 26 | 84 to 98 | 39%, 52% | Not checked |
| 4 | 4d1e06cc | 48 | 20 | 17, 2,000, 4,600 | 1,600 | 130 to 140 | 29%, 59% | Kept |
| 6 | 4d1e06cc, `hedge_delay_ms = 20` | 48 | 20 | 16, 840, 3,000 | 450 | 110 to 120 | 30%, 57% | Kept |

Run 5 is [described below](#apps-that-know-only-the-store-nodes). Each of these missed the p99 and the window, and all but the first also missed the generator's bound. No generator saw a wrong answer, valid tiles were at least 99.8%, and refills took 16 minutes.
In run 1, the script stopped the servers before the generators had read the manifests, so the checker reported a broken lineage. In run 3, a generator's machine failed and its history was lost.
Its figures are from the other 33, and the checker found 39,224 uploads that it did not know, which is about that machine's share.

**Selecting machines did not remove the steal.** It moves: one machine had 0.6% in a probe and 42% two minutes later. In every probe, a tenth to a third of the machines had over 10%.
One lagging generator of 24 has 4% of the syncs, so it decides the p99. Run 3 spread the load over 34, and several still lagged.

**48 cores miss without the generators' lag too.** After the loss, about a tenth of the devices first wait for the lost gateway, which takes 40 ms and 1.5 round trips, and then for a gateway that is 70% busy.
A hedge after 20 ms instead of 40 saved about 20 ms in one run, which is not enough. No collapse occurred on machines like those on which [48 cores collapsed before](where-the-time-goes.md#what-breaks).

### Where the time goes

This is run 1, with the columns of [the first table](where-the-time-goes.md#the-first-table-31e690df). Here the percentages are of all 48 cores, and the packets were not counted for each phase.

| Phase | Limit | Half, 90%, last | Sync p50, p99 (ms) | Upload p50, p99 (ms) | User | Kernel | Steal | Idle | Runnable | Worker µs a sync | The last node |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Start | 11 | 22, 23, 23 | | | 16 | 12 | 1 | 71 | 3 | | No tail |
| Steady | | | 11, 49 | 450, 830 | 26 | 28 | 5 | 41 | 9 | 210 | |
| Spread | 10 | 25, 25, 25 | 11, 53 | 440, 810 | 26 | 26 | 4 | 43 | 8 | 213 | No tail |
| Switch | 0.4 | 2, 2, 2 | 15, 150 | 470, 1,300 | 37 | 32 | 3 | 28 | 17 | 287 | No tail |
| Loss of a gateway | 0.05 | 16, 41, never | 14, 210 | 530, 5,300 | 31 | 31 | 6 | 32 | 14 | 224 | 45% steal |
| Loss of the leader | 1 | 9, 25, never | 15, 760 | 580, 6,400 | 31 | 32 | 8 | 28 | 16 | 219 | The same, 48% |
| Refill | 60 | | 15, 260 | 570, 3,000 | 30 | 31 | 9 | 30 | 14 | 216 | |

During the refill, the workers took 32% of the cores and the machines' user-space network 29%. etcd, the aggregators and the nodes' other processes took 2.6% together.
That is about 15 cores for the workers, against [a bound](where-the-time-goes.md#the-limit) of 3.5. On one host they take 145 µs a sync instead of 216. Gateways sent 2.9 Gbit/s before the release, and 6.7 after it.

**Next step.** Repeat runs 1 and 2 on dedicated cores with a real network interface. More and smaller gateway nodes remain untried.

## The supervisors' 0.7 cores were the re-encoding

`splitrank catalog reencode` has the same process name as `splitrank node`, and the monitor added them. In the four earlier runs that were read again, only the node that ran the command had that load, and only for its 30 s.
The monitor now separates them. In run 1, all 17 supervisors together took 0.1 cores during the spread, and the command 0.6.

## Apps that know only the store nodes

With such a list and no saved one, 3,000,000 devices had [starved etcd](where-the-time-goes.md#what-breaks) at 50,000 packets a second for each core of a store node.
To separate the product from those machines' network, three store nodes ran in network namespaces on **one** core of a busy host, which also processed all their received packets (RPS). A client committed every 0.2 s.

| Load on that core | Runs | Slowest commit | Elections |
|---|--:|--:|---|
| 300,000 devices with only these URLs. The workers were saturated, but the generator lagged and sent 10,000 packets a second | 1 | 542 ms | None |
| Invalid datagrams and 10% connection attempts: 55,000 packets a second for 60 s | 2 | 471, 376 ms | None |
| The same at 100,000 to 140,000 | 2 | 4.2 s and one failure, in the run whose commits were kept | In both. Commits were normal within 10 s after |

So the kernel's network bears the rate that stopped those machines, but not two and a half times that. The workers' low priority protects etcd from their work, but not from packets.
A store node cannot shed these itself: a device learns of the gateway nodes only from an answer, and its first request needs a handshake.

**On the separate machines it no longer occurs.** Run 5 repeated that start with 4d1e06cc on 48 cores, without a loss. Each store node received about 24,000 packets a second in the first 30 s, a quarter of the earlier rate,
and the slowest commit took 441 ms, without an election. After the warm-up of 75 s, the cluster answered the whole 60,000 syncs a second, and it broke no promise. The SDKs' new retries are the likely cause, which was not isolated.
The store nodes still had almost no idle time for a minute and little afterwards. Uploads had a p99 of 11 s at first, and the re-encoding took 62 s instead of 25. So an app should still get the gateway nodes' URLs.
This is one run, and apps with the retries of 0.4.0 were not tried.

## Against other systems

These are the functions of `make bench ARGS="--stages rates"` at 05e092b6, in three alternating rounds of 10 s on the host above. Slates and uploads ran at once on separate cores, while other cores prepared clusters.

| In a CPU second | SplitRank | The other system | Ratio of medians | 0.3.0 | Target |
|---|--:|--:|--:|--:|--:|
| Slates over plaintext HTTP, against FastAPI with Faiss | 34,100, 38,502, 37,460 | 1,756, 1,960, 1,869 | 20.0 | 7.2 | 20 |
| Slates in encrypted datagrams, against the same | 30,112, 37,466, 36,040 | | 19.3 | 4.4 | |
| Slates over plaintext HTTP, against a static file in nginx | | 53,626, 56,238, 57,724 | 0.67 | 0.31 | |
| Uploads, against Flower | 8,002, 8,521, 8,556 | 1,291, 1,199, 1,394 | **6.6** | 5.4 | 12 |

The slates' target is met only within the noise: the rounds' own ratios are 19.4, 19.6 and 20.0. SplitRank's responses had 767 bytes, and those of Faiss 1,280.

An upload takes 117 µs, and the target allows 65. The workers take 58, etcd 28, the aggregators 19, and the other processes 12. So durable storage on three nodes, which Flower lacks, takes most of that allowance.
One round on a busy host, whose processes share three cores and so handle larger batches, gave 13,181 against 1,254. That suggests that wake-ups dominate at 4,000 uploads a second for each worker. It was not profiled.
