# Scaling from 3 to 16 machines

## Problem

Capacity on 16 machines must be at least 85% of linear. Cloud machines differ by up to 2x in speed, so the same 2-core machines
run as five clusters of 3 and as one of 16. Connections are pooled, and traffic passes through a user-space tunnel on the same cores.

The first load, 36,000 devices a machine reached in 60 s, kept four of the small clusters about half busy. It looked safe, and was
not: the fifth and the large cluster collapsed. The large one served 430 of 10,400 slates a second, with 21,600 connection failures
and 30,700 upload attempts a second, while its machines were only 75% busy. At 20,000 a machine, slates per busy core were 458 and
451, but that compares cost, not capacity.

## The collapse

The counts by second showed that it began in second 0, not at the peak. Every session of the generator uploaded at its start, so the
ramp offered 9,600 uploads a second, four times the steady rate. That was the trigger. The fifth small cluster had a different one:
its generators were up to 26 s late and then sent their backlog at once.

**Wrong guess: it is all the generator.** Two of its defects did amplify the overload:

- Its pool opened a backend connection for every waiting request. It now queues at 128, as HAProxy does with `maxconn`.
- It retried an upload forever and held back the device's syncs meanwhile. The SDK stops after six failures until the next sync.

On one host, with three nodes on one core and 54,000 devices reached in 25 s, the old generator stayed collapsed and the new one was
normal 11 s after the ramp. That seemed to settle it. On 16 machines it did not, and the servers' logs showed the loop:

1. Gateways saturate a machine. etcd and the aggregator are each one runnable process among many, and one append waits for the
   scheduler at every hop, on three machines.
2. Appends miss their 1.5 s deadline. Gateways move to the standby, time out there, and move on. All 56 cold copies of the four
   shards were loaded, so up to 16 aggregators competed for each compare-and-set. Three nodes allow only three.
3. No upload is acknowledged, so each is hedged and sent up to six times. That keeps the gateways saturated. etcd lost its quorum
   repeatedly.

Each row is one run of the same surge on 16 machines with 6 workers each; the last three are on the same machines. Rates are for
the 30 s after the ramp, when 2,300 uploads a second are offered.

| Change, cumulative | Slates/s | Slate p99 | Uploads/s acknowledged | Upload attempts/s | Cold shard loads |
|---|--:|--:|--:|--:|--:|
| None | 964 | unanswered | 16 | 32,300 | not counted |
| The generator's two defects fixed, and no resets of plaintext connections | 7,360 | 27 s | 601 | 42,000 | 56 |
| A timeout on a node with heartbeats loads no cold shard for 20 s | 8,529 | 14 s | 1,318 | 25,200 | 13 or more |
| **Gateways at nice 10** | 9,452 | **29 ms** | 2,429 | 2,313 | 0 |

In the last run the surge itself was served too: 10,700 uploads a second, with a slate p99 of 60 ms. The priority is what breaks the
loop. It was not measured without the routing change, and it favours the tunnel's processes too, so its gain may be smaller on a
real network interface.

Lowering the gateways needs no privilege, unlike raising etcd. Its price is that any other program on the machine takes precedence
over them. So `cluster init`, which assumes dedicated machines, sets `gateway.niceness = 10`, and local clusters keep 0.

Not tried: a `Retry-After` that grows with the share of refused uploads. It would cut the retries of step 3, and delay recovery
after every short outage.

## Weights

The load on the store does not grow with syncs, but it grows with nodes: every process polls membership and renews its watches.
In a cluster of 56, a member was one core busy with no device at all. `nodes[].weight` now divides the devices, and `cluster init`
lowers it for the members.

| Weight of the 5 members | Devices a machine | Busy cores, members | Busy cores, the other 11 |
|--:|--:|--:|--:|
| 0.89 | 40,000 | 1.17 | 0.74 |
| 0.89 | 70,000 | 1.43 | 1.00 |
| 0.67 | 100,000 | 1.62 | 1.30 |
| 0.67 | 125,000 | 1.76 | 1.51 |

The right weight depends on the machines' size, which `cluster init` does not know. The rule of 0.03 for each other node, down to
0.5, is fitted to 16 machines of 2 cores and 40 of 4. Its gain in capacity was not measured against equal weights.

**Wrong guess: four shards concentrate the work.** An aggregator took 0.05 to 0.13 cores, with up to 2 million devices. Its cost is
mostly per request, and each worker sends one request per shard and interval whatever the shard count, so more shards add requests
and appends without relieving any aggregator much. Log groups divide storage, not polling. Both defaults therefore stay independent
of the node count; more shards were not measured.

## A second handshake for each session

A response listed a device's four preferred gateways, and a device stays only on a listed one. A device without a saved list picks
any gateway, so with N nodes it moved with probability 1 - 4/N and paid a second TLS handshake: never with 3 nodes, 93% of the time
with 56. Pooled connections hide this. It hit new installations, and every simulated session, because the simulator does not keep the
list. A gateway now appends itself to the list. [scale-run.md](scale-run.md) has the effect.

The lists also cost one digest per node for each of 4,096 buckets, again after every change of membership. They now come from one
table, sorted at start-up.

## Capacity

The generator now starts its sessions in their steady state; `--surge` keeps the earlier ramp. The search ran twice, on two sets of
machines. Figures are the slate p99 in ms, and a run passes at 100.

| Devices a machine | First set, 16 | First set, five of 3 | Second set, 16 | Second set, five of 3 |
|--:|--:|---|--:|---|
| 70,000 | 42 to 48 | | | |
| 100,000 | 44 to 49 | lost | | 28, 33, 43, 150, 244 |
| 125,000 | 53 to 57 | 42, 148, 340, 497, 1,010 | 57 | 53, 69, 188, 419, 651 |
| 140,000 | | | 2,271 | 196, 208, 326, 1,116, 6,234 |
| 150,000 | 9,200 or more | | | |

The first set's result files were not collected, so its figures are those that single generators printed, and the search was repeated.
It used commit e4d16ce, and 7b9b10f for 70,000; the second used 593c4b5.

Sixteen machines hold at least 125,000 each and no three hold 140,000, which bounds the ratio below by 89%. The fastest three failed
at 140,000 only in their first 10 s, so their true limit may be somewhat higher. Most clusters of three hold less than the large one,
probably because each of their machines also runs etcd and aggregators, and a slow one is a third of the cluster.

Past capacity the large cluster still degrades sharply. At 140,000, 12% more than it serves well, it delivered 41,600 slates a second
but with a median of 0.3 s, and acknowledged 4,500 of 9,000 uploads a second out of 21,300 attempts. Recovery from that state was not
measured. A pooled request costs a gateway too little for a refusal to help, so the limit has to be the balancer's.

## Gateway nodes, from 4 to 64

These runs used `benchmarks.remote_load` with the reference fleet, TLS and 1M items that did not change. Each is one run, on
one-core gateway nodes and three store nodes. The generator checks each response and found no wrong answer; the history checker
did not run.

**A mistake in the set-up.** I gave the store nodes a weight of 0.001 to keep devices off them. A gateway node then derived its weight
from a store node's, so all got 0.001, and each store node served a full share with its one worker. "4", "16" and "64" below
are thus 7, 19 and 67 serving nodes. Only the capacity of 4 was repeated, with `--set gateway_node.weight=1`.
A gateway node no longer inherits a weight below 1.

| Phase, under 32,000 devices | Slate p99 of 10 s windows | Failed requests |
|---|--:|--:|
| 4 nodes | 31 to 38 ms | 0 |
| 60 join at once | 28 to 42 ms | 0 |
| 480,000 more devices connect in 55 s: their first 20 s | 7.8 s, then 244 ms | 12,639, and 323 of the 32,000 |
| The remaining 80 s with 512,000 | 61 to 87 ms | 0 |
| Those devices all disconnect | 844 ms | 21 |
| 60 drain on SIGTERM, and exit with status 0 after 95 s | 24 to 58 ms; 102 ms as they exit | 0 |

The 60 nodes were ready after 16 to 33 s, with a median of 26 s, and 12 missed the target of 30 s. They all read the catalog from
three store nodes at once; one node alone takes 4 s on one host.

**A gateway that has served little is slow under a sudden load.** All four runs that started 4,500 or more devices on
each such node began with a p99 of 3 to 17 s. The two that started on nodes that had just carried load began with 32 and
39 ms. The likely cause is that each worker encodes an overlay for each catalog revision on first use. I did not profile it.

| Devices a serving node | Slate p99, 4 nodes | Slate p99, 67 nodes |
|--:|--:|--:|
| 7,600 | 56 ms | 66 ms |
| 10,500 | 81 ms | 104 ms |
| 13,400 | 126 ms | 221 ms |
| 16,200 | 527 ms | 492 ms |

Each row is 20 s after a ramp of 20 s, measured on the devices of the first row. Interpolated to 100 ms, capacity is 11,900 and
10,200 a node, or about 86% of linear against a target of 90%. Four machines are a small sample of processors that differ by 2x, and
the large run's generators lagged by 128 ms at p99 over all steps, so the figure is rough.

**Overload.** Sixteen nodes held 128,000 devices, and 24,000 more sessions a second arrived for 20 s. That is 2.8 times the 9,500
slates a second that they later sustained. Goodput was 6,900 to 8,300 a second. The p99 of new requests was below 100 ms again 55 s
after the surge, against a target of 5 s. Until then the refused sessions' retries kept the nodes saturated, with up to 74,000 failed
connections a second, each of which also costs the tunnel's time. From 5 s after the surge, new requests had a median of at most
126 ms and a p99 of at most 631 ms.

## Sixty nodes that start together

Each node needs an index of about 110 MB. Starting nodes now divide its chunks by rendezvous hashing: each reads its share from the
store and serves it to the others. Nodes that already served devices take no part, and a failed peer costs one read from the store.

| 60 one-core nodes, one run each | Seconds until ready: least, median, most | Over 30 s |
|---|--:|--:|
| Each reads the store (other machines, and before workers warmed their caches) | 16, 26, 33 | 12 |
| Shared chunks | 25, 27, 33 | 2 |
| Shared chunks, and eight reads at a time | 15, 17, 30.3 | 1 |

**Wrong guess: the store's bandwidth was the whole limit.** Sharing took each store node's traffic down to about 120 MB, but the
download still took 17 s: 220 sequential round trips, each to another busy machine. The second slowest node of the last run took 22.5 s.
Concurrent reads were not measured without sharing. Of 52 nodes with four cores, the 51 whose logs survived were ready in 9 to 13 s.

## From 4 to 64 again

With the [cheaper directory](scale-run.md#why-p99-was-135-ms-before-any-fault), warmed workers and store nodes without devices:

| Devices a node | Slate p99, 4 nodes | Slate p99, 64 nodes |
|--:|--:|--:|
| 8,000 | 27 ms | 53 ms |
| 11,000 | 32 ms | 45 ms |
| 14,000 | 119 ms; 50 in the last 10 s | 78 ms |

Each row is 15 s after a ramp. During the ramps of the last two, p99 reached 463 ms on 4 nodes and 287 on 64. At 17,000 the small
cluster's generators fell behind, and the large one was not tried, so neither limit is exact. A join of 60 nodes and their drain under
32,000 devices had no failed request, and a p99 of at most 50 ms in each 5 s.

| Overload for 20 s, on one-core nodes | Goodput | Afterwards |
|---|--:|---|
| 29,000 sessions a second on 4 nodes, by mistake: the other 12 were not ready | Near 0 on those nodes | Not normal within 48 s |
| The same on 16 nodes, about 3.9 times their capacity, with every refused device queued | 22% | p99 near 200 ms until the run ended 45 s later |
| 3 times the capacity of 4 nodes, after the fixes in [overload.md](overload.md) | 75% | p99 100 to 440 ms for 43 s, until the backlog was served |

In the second run devices made 110,000 connection attempts a second. The tunnel took the core, and left the workers a tenth of it.
In the third, capacity was the best of three steps beforehand, 1,580 sessions a second. The backlog was later served at up to 1,925, of
which the goodput is 62%. Its generators lagged by 194 ms at p99. It was not repeated on 16 nodes.
