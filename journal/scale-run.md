# The run with three million devices

## Problem

The target is 3 million well-served devices on 64 cores, through a release and the loss of a machine. A full run
costs about 250 to 300 core-hours, so each full run follows one at a tenth of the size.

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
| A tenth, 80,000 a server | 288,000 | 20 | 72 | 7.9, 40, 63 | 3.9 ms | 0 |
| A tenth, 100,000 a server | 359,900 | 20 | 92 | 12.7, **179**, 368 | 4.6 ms | 0 |
| Full, third | 3,015,700 | 160 | 760 | 8.5, 57, 139 | 5.4 ms | 0 |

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

## From 244 cores to 160

The second run was 55% busy and no search for the smallest cluster. Three things changed before the third.

| Change | Effect |
|---|---|
| A gateway lists itself ([scaling.md](scaling.md)) | With 56 nodes, 93% of the sessions had paid a second handshake to move to a listed gateway. That share is computed from the rule, not counted |
| Node weights | The etcd members take half a share of devices on 4 cores, instead of a full one on 8 |
| Five workers instead of four | 92,000 connections a server under the open-file limit, instead of 74,000 |

The gateways' own changes ([devices-per-core.md](devices-per-core.md)) and the return to the default four shards came in the same
interval. Together they took the gateways from 66.6 to 46.3 busy cores and the tunnels from 53.5 to 38.4 for the same devices; the
shares were not separated. Utilization hardly rose, from 55% to 59%, so the gain is mostly less work and not less slack.

One simulator rule changed: a returning device now draws its first gateway by weight, where it drew uniformly. That stands for the
list that a real device saves. With equal weights it is the same distribution.

**The two runs at a tenth** had five servers of 4 cores, three of them members. The one to be destroyed had a weight of 0.1, so
that its loss moved 3% of the devices, near the share at full size. The others had 0.6 (it re-encoded), 0.9, 1 and 1. So the result
is the devices that a server of weight 1 holds, not the run's devices per core. At 80,000 those servers were 1.9 and 2.7 cores
busy. At 100,000, with six workers, they were at 2.9 and 3.2 after the loss, but the slowest machine, which held etcd and re-encoded,
saturated with 58,000 devices: p99 failed from the start of the re-encoding, and the release came at 134 s, too late to measure
adoption. So one slow machine sets the limit, and 100,000 may be feasible with weights fitted to each machine's speed. Machine sizes
other than 4 cores were not compared.

**Full, third.** Sized at the 80,000 that had passed, because there was a budget for one run. The p99 of 1 s windows rose from about 55
to 70 ms over the last 40 s, and was 111 ms in the last one; the cause is not known. Waiting for all nodes to load the new space is now part of a release, which was published at 74 s instead of 51.

## What is left

- Gateways used 0.8 ms of CPU for each slate, handshakes and uploads included, against the roofline's 0.16 ms. Packing
  more devices on a core batches more work into each wake-up, but needs more descriptors than these machines allow a
  process.
- The tunnels took 42% of the busy time. A real network interface would take less; how much less was not measured,
  so no figure is extrapolated.
- Equally loaded servers were between 1.9 and 3.2 cores busy. Weights that follow measured load would use that spread.

## The reference fleet

The workload is now harder: half of the devices reconnect for each request, each refills its library's vectors after the release,
and both the busiest gateway and the store's leader are lost. A returning simulated device now starts with the list of gateways that
the directory gives it. It used to draw one store node, which ignored gateway nodes.

| Run | Devices | Server cores | Slate p50, p99 (ms) | Adoption p99 | Uploads unresolved at the end |
|---|--:|--:|--:|--:|--:|
| A tenth, ten servers of 2 cores, with a short warm-up and drain | 301,000 | 20 | 93, **8,935** | no samples | **479** |
| Full, default settings | 3,016,000 | 212 | 52, **538** | 71 s | **226,142** |
| Full, store nodes without devices | 3,017,000 | 240 | 31, **206** | 70 s | 0 |

**A tenth.** Its p99 was near 400 ms before any fault. A gateway node spent 0.75 cores on 700 syncs a second, and its tunnel 0.29.
The gateways alone would thus need 60 busy cores for 3 million devices, so 64 provisioned cores were not tried. Two nodes were paused
instead of destroyed. The full run followed this failed one, on the guess that larger machines would have a smaller fixed share.

**Full, default settings: uploads collapsed.** It had five store nodes and 43 gateway nodes of 4 cores, and ten of 2. Gateways were
half busy during the warm-up, but already refused a fifth of the uploads. Under a limit of 20,000 open files, a node starts three
workers a core, so 636 workers each sent their own small batches to four shards. The store nodes also served devices, and were 90%
busy. Aggregators missed their deadline of 1.5 s, gateways moved on, and up to four aggregators competed for one shard: one
standby counted 1,136 conflicts for 139 appends. Devices retried, half of them with a handshake each time, which took the gateways
to 87%. This is the loop of [scaling.md](scaling.md#the-collapse), which `gateway.niceness` did not prevent here. The gateway was
destroyed at 143 s and the leader at 160 s. The next run's idle gateways started on the same machines in the last seconds.

**The unresolved uploads were not lost.** The checker reported each as a violation of U2. After the drain, it replays the uploads
that got no answer, and in both runs that replay outlasted the operator's last publication. One more `splitrank publish` counted
exactly 479 and 226,142 uploads. A simulator machine that ends late now publishes again.

**Full, store nodes without devices.** Five store nodes had `weight = 0.001`, and 55 gateway nodes had a weight of 1, all with 4 cores.
I also meant to cut the workers to four a node, but a gateway node does not inherit `gateway.worker_count`, so each still ran twelve.
The collapse was gone nevertheless, which points to the store nodes' load and not to the number of workers; the run also had 15%
more gateway node cores. The new space was published at 34 s. The gateway with the most syncs in the warm-up was destroyed at 79 s, and the
leader at 114 s. All 2,302,663 acknowledged uploads were resolved, their p99 was 1.5 s and they recovered in 9 s. There was no
violation, and 99.99% of tiles were valid.

It missed only the slate p99, so **no size is known at which the reference fleet is well served**. The p99 was about 135 ms before
the release too, with a simulator lag of 5 ms. Two causes are likely, and neither was isolated. Slow machines were 80% busy while fast
ones were at 50%, partly because devices start from lists saved with equal weights. And the tunnels delay packets on idle links in
a network of this many machines. 0.13% of the sessions were full clients, and a library had about 16,000 items; the default is now larger.

| Work on 41 of the gateway nodes, 164 cores | Mean busy cores |
|---|--:|
| Gateways | 63.7 |
| The network tunnels' two processes | 37.1 |
| Other, such as kernel threads | 18.0 |

## Why p99 was 135 ms before any fault

Neither cause named above held up: [the weights had equalized the load](node-weights.md#on-real-machines), and a round trip to a
loaded machine took 2 to 3 ms in a small cluster. Two others were found.

**The directory.** With 60 nodes, rebuilding the rendezvous table took 20 ms, and all twelve workers of a machine did so every 5 s.
Most syncs also missed the cache of encoded gateway lists. Small clusters show neither. Sorting keys that hold both score and node
index takes 2 ms, and joining encoded addresses takes 1.4 µs instead of 14.

**Three workers a core.** On one 4-core machine, with `benchmarks.remote_load`, one run each:

| Devices | Workers | Gateway cores | Slate p99, from two generators |
|--:|--:|--:|--:|
| 39,000 | 4 | 1.09 | 28, 30 ms |
| 39,000 | 4, with niceness 0 | 1.12 | 30, 29 ms |
| 39,000 | 12 | 1.41 | 38, 42 ms |
| 65,000 | 4 | 1.33 | 34, 38 ms |
| 65,000 | 12 | 1.75 | 77, 79 ms |

The default now provides 25,000 connections a core instead of 60,000, which is five workers on four cores under a limit of 20,000
open files. Past its limit a worker closes connections after the response, which costs handshakes but refuses nobody.

Three earlier attempts measured only the generators, as did a third generator at 65,000. A machine with 16,384 ephemeral ports spent
83% of its time in `connect` once it had used most of them for one destination. So a small cluster needs many small generator machines.

## With default settings

Simulated devices now use BoringSSL with X25519, which takes 250 µs for a verified handshake instead of OpenSSL's 850 with P-256.

| Run | Devices | Gateway and store cores | Simulator cores | Slate p50, p99, p99.9 (ms) | Violations |
|---|--:|--:|--:|--:|--:|
| A tenth | 301,000 | 24 and 6 | 64 | 14, 96, 403 | 0 |
| Full | 3,015,000 | 208 and 12 | 560 | 21, **108**, 198 | 0 |

**A tenth.** A first attempt was stopped before its faults, because the simulators had read the directory before the gateway nodes
were ready. The second passed. Of its 32 simulator machines, 31 saw a p99 of 46 to 77 ms, and one with a lag of 65 ms saw 554.

**Full.** It gave each gateway the 60,000 devices that the tenth's survivors had held. The p99 of 1 s windows was about 70 ms until the
gateway was lost at 78 s, and about 120 ms from then on. The leader was lost at 112 s. Gateway machines were 60% busy: 58 cores in
workers, 44 in the tunnels, 12 in kernel threads and 8 stolen by the host.

| Lag p99 of a simulator machine | Machines | Their slate p99 |
|---|--:|--:|
| 5 to 9 ms | 35 | 60 to 79 ms |
| 10 to 14 ms | 21 | 73 to 121 ms |
| 16 to 32 ms | 14 | 109 to 228 ms |

All talked to the same servers, so more simulator cores would probably pass. That is untested, and the run counts as a miss.

The budget also made it differ from the tenth. It had a warm-up of 120 s instead of 160, 160 s of measurement instead of 200, and a
drain of 40 s. Three simulator machines that were slow in a short CPU test were left out. The simulators probably started too late to copy
libraries of every age: devices downloaded 8.4 KiB of changed items a minute instead of 1.6, and 0.3 KiB of overlays instead of 2.1.
