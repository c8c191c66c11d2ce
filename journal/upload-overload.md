# Slow aggregators and many workers

## Problem

With 3 million devices and default settings, uploads collapsed ([scale-run.md](scale-run.md#the-reference-fleet)). Three
mechanisms fed each other:

1. Each of 636 workers had its own TLS connection to each shard, and sent a few uploads in each request.
2. Store nodes served devices too, and were 90% busy.
3. An aggregator that missed its deadline answered with the same error as a broken one. An idle standby is always ready, so
   gateways moved to it, and the two then invalidated each other's appends. Each timeout and probe also cost a TLS handshake.

## Changes

- **One route for each node.** Workers send their batches over a Unix socket to the node's follower process, which merges them
  into at most one request for each shard and commit interval. That adds 30 ms to an acknowledgment. A single worker sends directly.
- **Busy is not broken.** An aggregator marks a missed deadline as busy, and the gateway stays. It refuses uploads that have waited
  3 s, with a retry delay of 5 s. A silent aggregator is waited for on the same connection for 5 s, or 2 s if its node's heartbeat
  is late too. The price is that a hung aggregator on a live node now costs 5 s instead of 2.
- **Store nodes give up their devices** ([node-weights.md](node-weights.md#store-nodes)).

## Measurements

`python -m benchmarks.aggregators --competitors 24` offers 12,000 uploads a second from 636 workers for 20 s. Three store nodes share
two cores with 24 busy processes. Variants ran alternately. Unrelated jobs also used these cores, so only large differences count.

| Variant | Aggregator µs for each upload | Acknowledgment p99 | Append conflicts |
|---|--:|--:|--:|
| Before | 351, 406, 199 | unanswered in all three | 88, 10, 150 |
| Busy replies and waiting alone (`--direct`) | 75, 134, 130 | 7.8 s, and unanswered twice | 52, 147, 107 |
| One sender for each node alone | 34, 25, 31 | 0.9, 2.3, 8.5 s | 0, 0, 100 |
| **Both** | 17, 17, 15 | 1.7, 1.1, 0.8 s | 0, 0, 0 |

Neither change suffices alone. **Wrong guess: a heartbeat tells a slow node from a dead one.** A starved store delays every
heartbeat, which probably explains the second row's conflicts. So a late heartbeat now counts only while those of most store nodes
are on time. That rule came after these runs, and was not measured by itself. `workloads/machine-loss.toml` recovers in 2 s with it.

At 55,000 uploads a second from 53 senders, the aggregators took 12.4, 10.8 and 9.6 µs for each upload, or 0.6 cores in all, and etcd
9 to 10 µs. The [roofline](upload-batching.md#roofline) is about 7 µs: an index entry on two nodes, and one codeword. The p99 was 0.9,
0.5 and 5.9 s, without conflicts. The benchmark's own cores cannot drive 636 workers at that rate.

With 3 million devices on separate machines, each surviving aggregator process took 0.05 to 0.10 cores.

Not built: a standby that yields while it sees another aggregator's appends. A gateway that cannot reach the first would then
need a way to insist, which changes the message format between releases.
