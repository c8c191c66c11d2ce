# Capacity with the compiled transport

**Problem.** With the compiled answers alone, [no load passed three runs of three](reference-shop.md#with-the-compiled-answers). The datagram transport has since been compiled,
the [fixed cost](fixed-cost.md) cut, and the [stalls near a release](release-stalls.md) addressed. A busy host gave no verdict on any of that, because its generator lagged.

**Result.** With the reference shop, **100,000 devices a core** passed three runs of three, 120,000 two, and 135,000 one. The target of 200,000 is missed.
In the alternating runs, 0.4.0 passed three of three only at 2,500.

## Method

`python -m benchmarks.fleet.parallel` ran the `capacity` scenario on otherwise idle 32-core AMD EPYC VMs, with Python 3.11.7 and traffic on loopback. Each series had a fresh VM, whose host had other tenants.
Each load had four 1-core nodes and 1M items, and lost its busiest node after a change of the feature space. Devices a core are the devices divided by four, so each survivor serves a third more.
With three loads at once, each had ten cores for its nodes and its generator; with four, eight. The prepared clusters were in `/dev/shm`, and each run copied them to `/tmp`.

```sh
for round in 1 2 3; do
    python -m benchmarks.fleet.parallel --directory /tmp/fleet-0.4.0 --release ../splitrank-0.4.0/.venv/bin/python \
        reference:2500 reference:7500 reference:15000 simple:41100
    python -m benchmarks.fleet.parallel --directory /tmp/fleet-benchmark reference:100000 reference:120000 reference:135000
done
```

The loads were chosen from the second diagnosis below, and fixed before the first round. Neither the generator nor the [verdict](../benchmarks/fleet/README.md) was changed for these runs.
Both had followed the protocol since the previous entry: a refill can now arrive in syncs, and is then estimated from its blocks (e9262003). The estimate for 0.4.0's packs is unchanged.

In the tables, p99 is the syncs' (limit 100 ms), and the window is the p99 of the worst 10 s (limit 250 ms). Lag is the generator's p99 (limit 20 ms), and the refill's limit is 20 minutes.
CPU is a worker's percentage of its core, before the release and after the loss.

## Alternating with 0.4.0

Commit 2c517c53 and its generator, against 9e0d60ba on its own etcd. Every run is listed. None had a wrong answer or a violation, valid tiles rounded to 100.0%, and fallback tiles to 0.0%.

| Server | Devices a core | Round | p99, window (ms) | Lag (ms) | Refill (min) | CPU | Misses |
|---|--:|--:|--:|--:|--:|--:|---|
| 2c517c53 | **100,000** | 1 | 84, 240 | 5.5 | 17.4 | 40, 55 | None |
| | | 2 | 72, 80 | 3.9 | 16.6 | 36, 48 | None |
| | | 3 | 75, 110 | 4.0 | 16.9 | 39, 54 | None |
| | 120,000 | 1 | 94, 1,200 | 5.6 | 17.3 | 45, 60 | Window |
| | | 2 | 73, 78 | 4.3 | 16.7 | 40, 52 | None |
| | | 3 | 82, 120 | 5.2 | 17.2 | 44, 62 | None |
| | 135,000 | 1 | 150, 520 | 28 | 17.5 | 48, 63 | p99, window, generator |
| | | 2 | 77, 96 | 5.5 | 16.9 | 44, 57 | None |
| | | 3 | 90, 520 | 5.8 | 18.8 | 46, 68 | Window |
| 0.4.0 | **2,500** | 1 | 71, 82 | 4.3 | 11.1 | 15, 25 | None |
| | | 2 | 66, 73 | 4.5 | 10.2 | 12, 18 | None |
| | | 3 | 66, 74 | 4.5 | 7.8 | 13, 24 | None |
| | 7,500 | 1 | 81, 180 | 4.5 | 9.1 | 28, 41 | None |
| | | 2 | 72, 82 | 4.7 | 23.9 | 26, 41 | Refill |
| | | 3 | 68, 95 | 4.6 | 9.6 | 26, 38 | None |
| | 15,000 | 1 | 130, 1,200 | 4.8 | 205 | 39, 62 | p99, window, refill |
| | | 2 | 81, 210 | 4.9 | 105 | 34, 55 | Refill |
| | | 3 | 130, 1,300 | 4.6 | 81 | 36, 60 | p99, window, refill |
| 0.4.0, simple shop | 41,100 | 1 | 79, 120 | 3.9 | 12.5 | 48, 67 | None |
| | | 2 | 120, 3,200 | 3.7 | 17.2 | 39, 63 | p99, window |
| | | 3 | 70, 87 | 3.8 | 16.3 | 40, 60 | None |

- **The margin is small.** One window at 100,000 was 10 ms below its limit.
- **The ratio of 40 overstates the gain in CPU time**, because 0.4.0 first fails by its refill, with idle workers. At equal CPU time, 100,000 devices now cost about what 15,000 did.
- At 100,000 a core, the cluster answered 8,020 syncs and about 690 TLS handshakes a second. A node's other processes took about 15% of its core.
- A node took 1,031 to 1,239 MiB, and 1,776 to 1,942 MiB with 0.4.0 and the same shop. Nodes on one host share their libraries' pages.
- The VM's cores waited 169 s in all for the host during 0.4.0's second round, 10 s during the first round of 2c517c53, and at most 7 s otherwise. That second round has 0.4.0's only misses at 7,500 and with the simple shop.

## Earlier diagnoses

Neither alternated with 0.4.0. Many changes lie between these commits, so the runs do not say what each gained by itself.

**Commit 38a6bf3e** had four loads at once, and missed in all 12 runs. These are the recorded figures, which cover 11 of them.

| Devices a core | Runs | p99 (ms) | Window (ms) | CPU |
|--:|--:|--:|--:|--:|
| 50,000; 60,000 | 2; 1 | 67 to 74 | 300, 390 and 600, at the release and loss. This was their only miss | 30, 49 at 50,000 |
| 75,000 | 2 | 250, 150 | 1,200 | 35, 62 |
| 90,000 | 1 | 450 | | |
| 100,000 | 1 | 380 | 2,900 | 41, 71 |
| 120,000; 135,000; 150,000 | 1; 2; 1 | Collapsed, with a lagging generator | | 49, 79 at 135,000 |

Other processes took 15% of a core, and a node 1.9 to 2.3 GiB.

**Commit f76c6060** had four loads at once in its first round, and three in the others. None had a wrong answer or a violation, and at least 99.9% of the tiles were valid.
A node took 1,126 to 1,260 MiB, and refills 16.3 to 17.4 minutes.

| Devices a core | Round | p99, window (ms) | Lag (ms) | CPU | Misses |
|--:|--:|--:|--:|--:|---|
| 50,000 | 1 | 72, 76 | 4.7 | 25, 33 | None |
| 60,000 | 2 | 71, 75 | 4.1 | 26, 36 | None |
| 75,000 | 1 | 180, 440 | 130 | 31, 42 | p99, window, generator |
| 75,000 | 3 | 72, 82 | 4.2 | 29, 40 | None |
| 90,000 | 2 | 72, 77 | 3.8 | 34, 46 | None |
| 100,000 | 1 | 82, 240 | 8.5 | 36, 50 | None |
| 100,000 | 3 | 72, 77 | 4.2 | 35, 47 | None |
| 120,000 | 1 | 92, 190 | 12 | 40, 56 | None |
| 135,000 | 2 | 81, 1,200 | 4.7 | 43, 60 | Window |
| 160,000 | 3 | 3,000, 34,000 | 6.0 | 47, 67 | p99, window |

The lag with four loads is why the alternating series ran three. The cost before the release hardly changed at 100,000 (41% became 35% to 36%), but the cost after the loss fell from 71% to 50% or less.

## What limits it now

- **The seconds after the release and the loss**, not the mean load. At 160,000, f76c6060 was overloaded for 25 s, and then had a p99 of 74 to 84 ms again.
  At 135,000, the three missed windows of the last two series also began within 13 s of the release. Workers averaged at most 68% of a core in every one of their runs.
- **Later stalls of one or two seconds**, 26 to 56 s after the release. One failed the first round at 120,000, whose window at the release (360 ms) would have failed it too. The load of 135,000 beside it stalled a few seconds later, with a
  lagging generator, so the host may be the cause. This was not established.
- By a linear fit of f76c6060, a node's worker takes 15% of a core plus 2% for each 10,000 devices before the release, and 17% plus 3.1% after the loss. At 200,000 that is about 80% after the loss,
  beside 15% for the other processes. So the target needs a lower mean cost as well as a shorter peak.
