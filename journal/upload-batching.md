# What an upload costs, and when batches are sent

Targets: 5 times Flower's updates per CPU second with etcd counted, and a p99 of 250 ms at 55,000 uploads/s.
All figures are from 32-core EPYC virtual machines, where a wake-up or a page fault is expensive.

## Roofline

| Step, timed alone in a hot loop | µs |
|---|--:|
| One `send`, one `epoll_wait` and one `recv` on loopback | 12.7 |
| Frame and token | 4.3 |
| Receipt and response | 3.4 |
| Index | 2.5 |
| SHAKE-128 of the codeword | 1.8 |
| Total | 25 |

Bytes are no limit: 40 an upload, written twice on three members, is 13 MB/s in a burst. The fixed cost is the
one to manage: **an append costs about 8 ms of CPU** over gRPC, Raft and three disks, as much as 100 uploads
(from the differences between the runs below). We had guessed 2 ms.

## Steps

12,000 requests/s on three nodes, CPU µs per upload. The four variants ran alternately, three times each, on a
shared machine; each row adds one change to the row above.

| Change | Gateway | Aggregator and etcd | Uploads per CPU second |
|---|--:|--:|--:|
| One request in flight, an append every 80 ms | 96, 91 | 73, 70 | 5,526, 5,818 |
| Send on a shared 150 ms grid | 94, 95, 84 | 59, 61, 49 | 6,101, 5,962, 6,988 |
| Garbage collection threshold 50,000 | 86, 77, 83 | 60, 54, 55 | 6,372, 7,120, 6,753 |
| Untracked queue entries; int8 sum of codewords | 86, 76, 79 | 63, 51, 61 | 6,206, 7,322, 6,610 |

One more run of the first row stalled for a reason that we did not find, with 50,000 refusals
and a p99 of 21 s; the machine was shared, and it did not recur on an idle one. It also showed that the
benchmark credited uploads that finished after its CPU window; it now counts only those folded within it.

- **The shared grid.** With one request in flight, an upload waits for the previous reply and then for the next
  append, so latency is up to twice the interval. If all gateways send at the same instant, it is one interval,
  and the interval can double: 27 appends a second instead of 50, and a lower p99. We first designed this with
  the aggregator announcing its next append. That splits gateways into phases once one is late. Multiples of the
  wall clock need no protocol, and a wrong clock costs only appends.
- **Garbage collection** was 11% of the gateway's profile, because thousands of futures wait for their batch.
- **The last row is within the noise.** Alone, the sum went from 0.65 to 0.20 µs.
- **One shard instead of four** took aggregator and etcd from 84 to 43 µs in a single pair of runs, though its node
  was overloaded and shed uploads. We kept
  four, because the count is fixed for a cluster's life, and one shard would need 7 GiB and 100 s to rebuild at
  full scale.
- **Pinning** each node to one core took etcd from 79 to 43 µs in single runs, probably because Go's scheduler
  spins on idle cores. Flower's server is pinned to one core too.

On an idle machine, the first and the final version alternately: 6,565, 6,813 and 7,729 against 7,644, 8,194
and 8,291 uploads per CPU second. That pair also differs in the index and in unrelated gateway changes.

## Small batches

A small cluster pays for 27 appends a second whatever its load. Holding fewer than 16 uploads for up to 0.6 s,
at 500 requests/s, three pairs of runs: 27 to 16 appends a second; 789, 814 and 898 to 965, 1,058 and 1,100
uploads per CPU second; p99 172 to 613 ms. No shopper waits for an acknowledgment, and a burst is unaffected
while each worker has 16 uploads for a shard in 150 ms (up to about 100 workers at 55,000 a second). Devices
hedged an upload after 0.54 s, which this would have triggered, so that delay became 1 s.

## Flower

`start_server` with FedAvg and persistent streams, logging and evaluation off. On an idle machine 16 clients
gave 1,308 to 1,371 updates per CPU second and 4 gave 1,191 to 1,227; 64 were no better on a shared one. The
benchmark uses 16. We did not measure the SuperLink deployment.

## What is left

The total is 122 µs against a roofline of 25. Of the gateway's 75, the kernel takes about 28%, and the rest is
interpreter time spread over some thirty lines, none above 3%, running with cold caches between wake-ups.
Replacing the two futures of an upload by a callback might save 5%; we did not try it. At the peak rate uploads
take 1.4 of the target's 64 cores, so further work belongs on the sync path.
