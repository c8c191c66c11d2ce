# The run with three million devices

## Problem

The target is 3 million well-served devices on 64 cores, through a release and the loss of a machine. A full run
costs about 250 to 300 core-hours, so there was a budget for one small run and two full ones.

## Sizing, and why not 64 cores

The prototype roofline was 56 µs for a slate and 510 µs for a request with a handshake. At 44,000 syncs on open
connections and 12,000 new sessions a second, that is 9 cores. A gateway load test on the available VMs was far from
it: 12,000 devices kept a core 70% busy. Their traffic passes through user-space tunnels on the same cores, and a
request that arrives every few milliseconds costs several times what it does in a hot loop. Their limit of 20,000
open files also caps a worker at 18,500 connections. So the runs were sized at about 12,500 devices per core, and 64
cores were never tried.

The control plane was the unknown: every worker polls membership and watches versions and the catalog. The five
machines with etcd got 8 cores instead of 4. That was cautious but needed: they averaged 3.2 to 3.9 busy cores,
against 2.3 on the others.

## Attempts

| Run | Devices | Server cores | Simulator processes | Slate p50, p99, p99.9 (ms) | Simulator lag p99 | Violations |
|---|--:|--:|--:|--:|--:|--:|
| A tenth | 299,500 | 30 | 76 | 8.7, **101**, 267 | 5.9 ms | 0 |
| Full, first | 3,014,400 | 244 | 594 | 14.6, **151**, 445 | 17.8 ms | 0 |
| Full, second | 3,015,500 | 244 | 760 | 12.4, 63, 138 | 5.9 ms | 0 |

**A tenth.** It missed by 1 ms. One machine in six was lost, so about 5% of the run's requests paid for a hedge, and that
share would be ten times smaller at full size. Wrong guess: that this was the whole explanation, and that the
simulators, at 30% load, could be made a quarter smaller.

**Full, first.** The checker passed, and p99 was 100 ms or more in every second sampled, before the release too. The
servers were 55% busy. Sorting the simulator machines by their own load showed where the time went:

| Eighth of the simulator machines | Load of a process | Lag p99, p99.9 (ms) | Slate p99 (ms) |
|---|--:|--:|--:|
| Fastest | 0.36 | 4.9, 135 | 69 |
| Fourth | 0.44 | 10.5, 201 | 100 |
| Slowest | 0.57 | 47, 379 | 289 |

All of them talked to the same servers, so the difference was the simulator's. A lag p99.9 of 135 ms on the fastest
machines pointed to pauses rather than to load, and they turned out to be young-generation garbage collections
([fleet-simulator.md](fleet-simulator.md)).

**Full, second.** The same servers, settings and workload, with two changes to the simulator: collection on a timer,
and a fourth process on each machine. Their gains were not separated at this size; on one host the first alone took
p99.9 from 144 to 20 ms and p99 from 17 to 13 ms. The servers' CPU was the same in both runs, 130 busy cores of which
66.6 were gateways, which supports the diagnosis. The code between the runs also gained small changes to hedging
and to the update rule, whose effect was not measured separately.

## What is left

- Gateways used 1.2 ms of CPU for each slate, handshakes and uploads included, against the roofline's 0.16 ms. Packing
  more devices on a core batches more work into each wake-up, but needs more descriptors than these machines allow a
  process.
- The tunnels took 41% of the busy time. A real network interface would take less; how much less was not measured,
  so no figure is extrapolated.
- A new feature space is published as soon as it is stored, and each node then downloads about 30 MB. For a few
  seconds, a device that moves from a loaded node to one still loading is told to retry elsewhere. Publishing only
  once the nodes report the space loaded would remove that.
