# What a node's other processes spend on polling

**Problem.** With compiled answers, a prototype's worker needed 0.61 of a 1-core node, and the other processes 0.24, mostly by polling. A trace of an idle cluster of three nodes showed 72 confirmed reads a second,
each of which is two linearizable requests:

| Reads a second | Reader |
|--:|---|
| 29 | `wait_for_change` of 13 followers a node. Each read its key four times in 5 s, and opened a new watch each time |
| 7.5 | The workers' [lease](freshness-lease.md) |
| 6 | Heartbeats of other nodes, for the control process and the workers |
| 6 | The check for a recovery |
| 5 | Catalog maintenance |
| 5 | Standby shards |
| 13 | Confirmations of commits, the publisher's clock and others |

**Method.** `python -m benchmarks.store_traffic`: three idle nodes with etcd 3.5.30, for 30 s. The variants ran at the same time on four shared cores of a busy AMD EPYC VM, so the CPU times are high, and only comparable within a table.
Each row adds one change to the row above it.

| Change | Requests to etcd a second | CPU ms a second, without the workers | Of that, etcd |
|---|--:|--:|--:|
| None | 174 | 798 | 381 |
| Watches outlive their calls, and share one read | 125 | 643 | 304 |
| The check for a recovery is a watch | 112 | 587 | 274 |

With TLS on the gateways, in two runs:

| Change | Requests to etcd a second | CPU ms a second, without the workers | The workers |
|---|--:|--:|--:|
| None | 109, 110 | 605, 575 | 30, 26 |
| A node fetches only its own member's report | 109, 108 | 591, 550 | 28, 25 |
| Its readiness probe keeps its connection | 109, 110 | 564, 540 | 25, 22 |

The store proxy also merges the gateway nodes' reads of the catalog's head, to at most 20 a second for each store node. That was not timed.

**Rejected.**

| Option | Reason |
|---|---|
| Make the second member's read serializable | It would halve Raft's read rounds, but that read is what finds a member that has stopped applying |
| Return the known value at the timeout without a read | A follower would report a confirmation that is up to 2 s newer than its last read. Long waits end early instead |
| Longer heartbeat intervals of etcd | The election timeout would have only five ticks, which makes split votes more likely. Not measured |

**What remains.** gRPC's thread pool has 16 threads in each process on this host, which take about a third of the time of the supervisor, the follower and the control process. One store connection for each node, with
changes pushed to its other processes, would remove that and most of the remaining reads.
