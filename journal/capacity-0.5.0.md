# The capacity of release 0.5.0

**Problem.** [200,000 devices a core passed two runs of three](capacity-after-the-stalls.md), with a retry port that was then off by default. It is on now, and [a short lapse of the lease](seconds-after-a-loss.md) no longer refuses syncs.

**Result.** With the reference shop and the default settings, **200,000 devices a core** passed three runs of three. Without UDP, 50,000 passed two, so that target is still missed.

## Method

It is [the earlier one](capacity-with-compiled-transport.md#method), on a fresh 32-core AMD EPYC VM. The loads were fixed before the first round. The series ran once.

```sh
for round in 1 2 3; do
    taskset -c 0-15 python -m benchmarks.fleet.parallel --directory /tmp/fleet-0.4.0 \
        --release ../splitrank-0.4.0/.venv/bin/python reference:2500 simple:41100 &
    taskset -c 16-31 python -m benchmarks.fleet.parallel --directory /tmp/fleet-benchmark reference:50000:fallback
    wait
    python -m benchmarks.fleet.parallel --directory /tmp/fleet-benchmark reference:170000 reference:200000
done
```

- The reference fleet alternated with 0.4.0. The fleet without UDP ran beside 0.4.0, on other cores.
- The settings are the defaults, with the TLS and the workers' priority that `splitrank cluster init` sets. Only the fleet without UDP differs: it gets two workers a node, because its connections exceed the VM's limit of 20,000 open files.
- The verdict is unchanged. The generator follows the SDKs, so a hundredth of its sessions now verify the retry port with their upload (05e092b6).

## Runs

Commit 4d1e06cc and its generator, against 9e0d60ba. The columns and limits are as in the earlier entry. Every run is listed.
None had a wrong answer or a violation, valid tiles rounded to 100.0%, and fallback tiles to 0.0%.

| Server | Devices a core | Round | p99, window (ms) | Lag (ms) | Refill (min) | CPU | Misses |
|---|--:|--:|--:|--:|--:|--:|---|
| 4d1e06cc | **170,000** | 1 | 71, 76 | 3.5 | 17.4 | 40, 62 | None |
| | | 2 | 74, 83 | 3.5 | 17.5 | 43, 64 | None |
| | | 3 | 72, 78 | 3.6 | 17.5 | 44, 64 | None |
| | **200,000** | 1 | 73, 79 | 3.4 | 17.3 | 46, 69 | None |
| | | 2 | 80, 190 | 3.4 | 17.6 | 47, 73 | None |
| | | 3 | 76, 82 | 3.4 | 17.5 | 48, 71 | None |
| | 50,000 without UDP | 1 | 100, 120 | 3.2 | 15.5 | 58, 67 | None |
| | | 2 | 110, 120 | 3.2 | 15.5 | 64, 68 | p99 |
| | | 3 | 85, 95 | 3.2 | 15.5 | 54, 67 | None |
| 0.4.0 | **2,500** | 1 | 68, 78 | 4.2 | 8.0 | 13, 19 | None |
| | | 2 | 67, 78 | 4.5 | 7.4 | 16, 16 | None |
| | | 3 | 63, 68 | 4.1 | 13.7 | 11, 19 | None |
| 0.4.0, simple shop | 41,100 | 1 | 1,200, 3,300 | 3.5 | 15.4 | 37, 56 | p99, window |
| | | 2 | 1,200, 2,700 | 3.6 | 15.7 | 41, 58 | p99, window |
| | | 3 | 63, 71 | 3.5 | 15.6 | 34, 57 | None |

At 200,000 a core, the cluster answered 16,040 syncs and 1,400 TLS handshakes a second. A node's other processes took about 11% of its core after the loss, and a node 1,289 to 1,323 MiB.

## What the runs do not show

- **That the changes caused the third pass.** The VM's cores waited only 2 to 4 s for the host in each round of the reference fleet, against 44 to 107 s in the earlier series. The earlier commit was not run on this VM.
- **That there is much margin.** In round 2 at 200,000, four seconds had a p99 of over 250 ms, from 3 to 11 s after the loss, and the workers dropped 3,023 datagrams. The other two rounds dropped none.
  No higher load was run, and [230,000 had failed](sync-tail.md#runs) with the same cost of a request.
- **A ratio of CPU time to 0.4.0.** With the reference shop, it fails by its refill and by single windows while its workers are mostly idle. Its published 41,100 with the simple shop passed one run of three here, and two in each earlier series.
