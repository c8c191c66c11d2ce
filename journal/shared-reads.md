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
| The stream | A store node's follower has a WebSocket and the proxy on port 7417, which firewalls already open and only a sixth log group uses. Each message is encoded once for all gateway nodes |
| Failover | A gateway node subscribes at its first store node, and at the later ones while no earlier one sends timely reads. In an outage it holds three idle connections |
| Retry budget | After a call that no store node served, each process sends one call in 4 to 8 s, until one succeeds or a stream resumes. One that has never had a stream sends one a second |
| The channel | Calls to etcd use a client of HTTP/2 on the event loop, with `hpack` for headers. Tests run it against grpcio's server too |

## Rejected

| Option | Result |
|---|---|
| grpclib, which is built on `h2` | 1.2 ms a call against 1.4, so too little for a change of library |
| No bandwidth probes in grpcio; etcd's separate listener for HTTP; a heartbeat interval of 200 ms | Each within the noise of the first table |
| Long polls instead of a stream | Not built. They need no clock conversion, but cost the store nodes a request for each read and gateway |
| The stream on the aggregator's port | An aggregator that loads a log would let every lease lapse |
| Subscriptions to any key | A fixed list needs no authorization by key, and one encoding |
