# Capacity after the stalls were removed

**Problem.** [100,000 devices a core](capacity-with-compiled-transport.md) was limited by single slow seconds. Since then, [their causes](sync-tail.md) were removed, and [the worker](worker-cost.md) and
[the reads of the store](shared-reads.md) became cheaper.

**Result.** With the reference shop, **170,000 devices a core** passed three runs of three, and 200,000 two. So the target of 200,000 is narrowly missed. In the alternating runs, 0.4.0 passed three of three only at 2,500.

## Method

It is [the previous entry's](capacity-with-compiled-transport.md#method), on a fresh 32-core AMD EPYC VM, with loads that were fixed before the first round.

```sh
for round in 1 2 3; do
    python -m benchmarks.fleet.parallel --directory /tmp/fleet-0.4.0 --release ../splitrank-0.4.0/.venv/bin/python \
        reference:2500 reference:7500 reference:15000 simple:41100
    python -m benchmarks.fleet.parallel --directory /tmp/fleet-benchmark reference:170000 reference:200000
done
```

The verdict is unchanged, but three things differ. Each may explain a part of the gain.

- **Two loads ran at once instead of three**, so each generator had twelve cores instead of six. With six, it [lagged in single seconds](sync-tail.md#runs). The earlier commit was not measured with two loads.
- **The gateways had their retry port.** That is the benchmark's default, but `gateway.retry_port_enabled` is off by default.
- **The generator follows the SDKs' new retries** (f750b411, a231f840). With the earlier generator and no retry port, an earlier commit passed 190,000 once, with a p99 of 82 ms.

## Alternating with 0.4.0

Commit aa1e9f2b and its generator, against 9e0d60ba. The columns and limits are as in the previous entry. Every run is listed.
None had a wrong answer or a violation, valid tiles rounded to 100.0%, and fallback tiles to 0.0%.

| Server | Devices a core | Round | p99, window (ms) | Lag (ms) | Refill (min) | CPU | Misses |
|---|--:|--:|--:|--:|--:|--:|---|
| aa1e9f2b | **170,000** | 1 | 76, 94 | 3.7 | 17.3 | 47, 66 | None |
| | | 2 | 75, 86 | 3.7 | 17.2 | 46, 65 | None |
| | | 3 | 78, 96 | 3.6 | 17.1 | 47, 67 | None |
| | 200,000 | 1 | 81, 120 | 3.6 | 17.3 | 52, 74 | None |
| | | 2 | 80, 100 | 3.5 | 17.5 | 52, 72 | None |
| | | 3 | 99, 1,200 | 3.5 | 17.5 | 51, 75 | Window |
| 0.4.0 | **2,500** | 1 | 67, 75 | 4.6 | 10.3 | 13, 20 | None |
| | | 2 | 67, 76 | 4.4 | 10.6 | 13, 19 | None |
| | | 3 | 67, 80 | 4.7 | 7.5 | 12, 23 | None |
| | 7,500 | 1 | 68, 75 | 4.7 | 12.6 | 28, 41 | None |
| | | 2 | 68, 110 | 4.5 | 9.1 | 27, 35 | None |
| | | 3 | 77, 1,200 | 4.8 | 17.7 | 25, 43 | Window |
| | 15,000 | 1 | 80, 120 | 4.9 | 74 | 36, 56 | Refill |
| | | 2 | 82, 140 | 4.8 | 14.1 | 34, 55 | None |
| | | 3 | 1,200, 2,800 | 4.8 | 62 | 35, 54 | p99, window, refill |
| 0.4.0, simple shop | 41,100 | 1 | 73, 96 | 3.7 | 16.6 | 41, 62 | None |
| | | 2 | 380, 3,800 | 3.7 | 16.6 | 42, 61 | p99, window |
| | | 3 | 68, 77 | 3.6 | 15.8 | 38, 59 | None |

- At 170,000 a core, the cluster answered 13,620 syncs and 1,170 TLS handshakes a second. A node's other processes took about 11% of its core after the loss, and a node 1,287 to 1,368 MiB.
- **The ratio of 68 overstates the gain in CPU time**, because 0.4.0 first fails with idle workers.
- The VM's cores waited 63, 44 and 107 s in all for the host in the three rounds of aa1e9f2b, and 54, 31 and 2 s in those of 0.4.0.

## Without the retry port

Commit 130e796a ran two loads at once with `--no-retry-port`, for two rounds on another VM. The first round gave no result: it was stopped after 330 s, in which the cores had waited 3,406 s for the host. This is the second.

| Devices a core | p99, window (ms) | Lag (ms) | Refill (min) | CPU | Misses |
|---|--:|--:|--:|--:|---|
| 170,000 | 73, 90 | 3.6 | 17.2 | 41, 64 | None |
| 50,000 without UDP | 110, 140 | 3.3 | 15.5 | 54, 71 | p99 |

So the target of 50,000 without UDP is missed, by a p99 of 100 to 140 ms in each 10 s from the release until 70 s after it.

## What limits it now

The missed run at 200,000 had slow seconds from 4 s before the release to 28 s after it. Its worst window began about 2 s after the loss. It was not traced, so the cause is not established.
That round waited longest for the host, and the load of 170,000 beside it also had a slow second at 145 s. At 230,000, [the survivors' cores are full](sync-tail.md#what-limits-it-now) for 6 to 8 s after the loss.
