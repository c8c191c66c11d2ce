# One reader for each node, and a stream to gateway nodes

**Problem.** On a 1-core node under load, the processes besides the worker took 14% to 15% of the core, half of it in etcd. And 48 gateway nodes kept 2.6 cores of the store nodes busy,
because each polled through the supervisors. [The earlier design](store-at-scale.md#store-traffic) blamed the number of requests.

## Roofline

Three members of etcd 3.5.30 with TLS, each on its own core of a busy AMD EPYC VM, and one client that repeats an operation ten times a second. Single runs.

| CPU ms for one operation | The three members | The client, with grpcio |
|---|--:|--:|
| None: an idle second | 25 | 2 |
| A serializable read | 0.7 | 1.5 |
| A linearizable read | 1.6 | 1.3 |
| A commit of 3 KB | 5.5 | 1.7 |
| Four such commits at the same instant | 8.5 | 2.9 |

**Wrong guess: that requests are the cost. Wake-ups are.** Four commits at once cost 1.5 times as much as one, because they share the synchronized writes, Raft's messages and warm caches.
grpcio woke a thread about 30 times for each call. A node cannot go below an idle member, which is 0.8% of a core.

## Invariants

1. Each value of a shared read is from a linearizable read on two members, which began at or after the read's `start_time`. The lease counts from that time, never from the arrival.
2. `wait_for_change` returns only the value of a read that began after the call. An earlier read that differs is a hint, which causes a direct read.
3. A gateway node converts a store node's `start_time` to a lower bound on its own monotonic clock: the time at which it sent a ping, plus the store node's time since it answered that ping, less 0.1%.
   A wrong Unix time therefore changes only when reads happen.
4. The stream is only a cheaper way to a read. A process whose last one is 0.63 s old reads the store as release 0.4.0 does. So no process depends on its follower that did not before,
   one corrupt record stops only its own readers, and old and new nodes can be mixed in any order.
5. A silent stream is no evidence of an outage. That still takes [the witnesses](freshness-lease.md).
6. Heartbeats are polled once a second, and never twice within half a second, because liveness counts polls.

## Design

| Part | Decision |
|---|---|
| The read | The follower reads ten keys in one transaction at each third of a second, and the membership with every third read. The other processes subscribe on its Unix socket, and get what has changed |
| No watches | The lease needs a read that often anyway. A change now reaches a worker up to 0.33 s later, and all workers at the same time |
| A third of a second, instead of 0.4 s | It divides the heartbeats' second. And a gateway 150 ms away has a read of at most 0.49 s, where 0.56 s would start a survey in every interval |
| Timers | Heartbeats, reports, probes and the supervisor's polls fire at multiples of their interval on the wall clock. Their rates are unchanged. A report shares its heartbeat's commit |
| Appends | All shards send at the same instants, instead of spreading over the interval |
| The stream | A store node's follower has a WebSocket and the proxy on port 7417, which firewalls already open. A sixth log group needs that port, so such a cluster has no stream. Each message is encoded once for all gateway nodes |
| Failover | A gateway node subscribes at its first store node, and at the later ones while no earlier one sends timely reads. In an outage it holds three idle connections |
| Retry budget | After a call that no store node served, each process sends one call in 4 to 8 s, until one succeeds or a stream resumes. One that has never had a stream sends one a second |
| The channel | Calls to etcd use a client of HTTP/2 on the event loop, with `hpack` for headers. Tests run it against grpcio's server too |

## Each change's gain

Three 1-core nodes served 150,000 devices of the reference shop with 20,000 items, on a host with a load average of about 60 on 32 cores. Uploads were held as by a busy worker, as they are at capacity.
The figures are the scheduler's CPU ms a second for each node, over 20 s. Each row is one run, and equal code varied by about a fifth with the host's load.

| Variant | etcd | Control | Aggregator | Supervisor | Follower | All five |
|---|--:|--:|--:|--:|--:|--:|
| Before | 78 | 35 | 24 | 24 | 17 | 178 |
| Shared reads, timers and appends | 57 | 26 | 22 | 17 | 14 | 136 |
| The same with the channel | 53 | 17 | 13 | 9 | 8 | **100** |
| That, with the shards' appends spread again | 57 | 18 | 14 | 9 | 8 | 105 |

The shared reads and the timers were not separated. The Python processes woke about 80 times a second instead of 1,000. Requests to etcd fell only from 49 to 38 a second and node.

**The target of 6% is missed**: by this ratio, 14.5% on an idle host becomes about 8%. What remains is mostly etcd's cost for about 15 Raft entries a second. The rest of the requests are
catalog changes and their garbage (10 a second in the cluster, each on two members), the publisher's clock (7), the standby shards (5) and the supervisors' polls (20, on one member).

## Why not a library for HTTP/2

Three clients ran at the same time, each against its own etcd, with ten linearizable reads a second. One run, on the busy host.

| Client | CPU ms for a call | While idle, ms a second | At a node's 38 calls a second |
|---|--:|--:|--:|
| grpcio 1.86 | 1.85 | 2 | 7.8% of a core, in four processes |
| grpclib 0.4.9, which is built on `h2` | 1.54 | 0 | 5.9% |
| `store/http2.py` with `hpack` | 0.65 | 0 | 2.5% |

The last column is calculated. With grpclib, the calls alone would use the whole budget. In a hot loop without sockets, `h2` with its validation off takes 172 µs for a call's frames, and this client 49 µs:
it encodes each method's headers once, and has no state machine for each stream. `h2` under a channel of our own was not measured against etcd. By that ratio it lies between the last two rows, and would replace only the framing.
etcd has no other interface that would do: it converts its JSON requests to gRPC calls to itself.

## Many gateways

`python -m benchmarks.fleet.gateway_nodes` ran on 12 cores of the busy host, three of them for the store nodes, with 10,000 items, a change every 2 s and no devices. One run each. The outage kills two store nodes.

| Gateway nodes | Store nodes' cores | Slowest of five recalls, to every node | The surviving store node: before; in the outage | The gateway nodes' cores: before; in the outage |
|--:|--:|--:|---|---|
| 64 | 0.37 | 0.38 s | 0.12; **0.33** | 1.2; 2.8 |
| 100, with the next two changes | 0.61 | 0.86 s | 0.22; **0.23** | 2.6; 3.8 |

- After a failure, a proxy lets one read stand for all calls. Each call had retried every member for 5 s, so the gateways' retry budget was not enough.
- A gateway node's worker no longer asks for a member that it does not have.

Both runs also keep the connections of the gateway nodes' key refreshes, and store nodes cache those answers for a minute. Each had cost a handshake and the parsing of several keys. That was not timed alone.

**An outage still adds load**: 5% on the surviving store node, although the store nodes' total falls, and 12 ms a second on each gateway node, mostly for the lease's surveys.
With 48 gateway nodes on only three cores, which they saturated, recalls took up to 15 s and restarts up to 15 s.
A gateway node 150 ms away was tested only in virtual time, where every second seed has that distance.

**Found by the tests.** Aligned timers added up to a second to each step of `store resume`, which took 11.8 to 15.9 s over ten seeds instead of 11.2 to 13.9. Timers are now not aligned for 10 s after a change of the members,
and voters poll quickly during a recovery: 10.9 to 12.2 s over eight.

## Rejected

| Option | Result |
|---|---|
| etcd with `--backend-batch-interval=1s` | It saves 40% of a lone commit, but nothing once commits share instants: 52 against 53 ms a second |
| A timer slack of 2 ms for etcd, against the wake-ups of Go's monitor thread | A quarter fewer wake-ups, and no measurable CPU time |
| No bandwidth probes in grpcio; etcd's separate listener for HTTP; a heartbeat interval of 200 ms | Each within the noise of the first table |
| Long polls instead of a stream | Not built. They need no clock conversion, but cost the store nodes a request for each read and gateway |
| The stream on the aggregator's port | An aggregator that loads a log would let every lease lapse |
| Subscriptions to any key | A fixed list needs no authorization by key, and one encoding |
