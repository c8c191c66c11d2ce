# Finding a silent gateway without feeding an overload

This design and its benchmark are at commit 8a5399e. [request-scheduler.md](request-scheduler.md) replaced both.

## The problem

A device learns the live gateways only from a response, so after a machine goes silent its devices each send one more request to it,
for a whole sync interval. With three machines that is a third of all syncs, and a timeout would be the p99. The starting design raced two
TCP connects. That misses the common cases: a kept-alive connection has no connect, and the kernel of a paused process still
accepts. So any late step has to be hedged. But to a device, an overloaded gateway looks the same as a silent one.

## Options

`python -m benchmarks.alternatives.hedging`: 300 devices on kept-alive TLS connections to three real gateways, on loopback of a
shared host. The devices first see occasional 0.2 s stalls. Then one gateway is stopped for good; then all are stopped 95% of the
time, in 0.4 s slices, for eight syncs. Three alternating runs:

| Hedge at once | p99 with one gateway silent | Hedges a request while all are slow |
|---|--:|--:|
| Never | 10,001 ms | 0 |
| Always | 47 to 48 ms | 0.92 to 0.95 |
| While a token bucket allows: one credit for a useless hedge, ten responses to earn it | 1,546 to 1,547 ms | 0.23 |
| **If the previous sync was on time** | 48 to 52 ms | 0.21 to 0.22 |

An earlier set of three runs gave the chosen policy 48, 48 and 75 ms. The token bucket was built first, by analogy with RPC clients. It
is wrong for a client that sends one request a minute: one harmless stall spends the credit for ten minutes, longer than a session.
The one-bit rule forgets a stall after one good sync. It still allows one hedge for each device when an overload starts, and one for each
new app process.

Reading the socket's unacknowledged bytes would tell a dead machine from a slow one, but not a paused process, and phones do not
expose it uniformly. It was not built.

## Corrections

- **Connects are not free.** A late connect was first hedged up to twice, on every retry, because a SYN costs a server little. On
  separate machines with expensive packets, that fed a collapse. Connects now follow the same rule, and a retry after backoff is never
  hedged at once.
- **Uploads waited too long.** An acknowledgment is always slower than a slate, so uploads were hedged only after 1.5 s, and upload p99
  stayed at 1.75 s for a sync interval after a machine loss. They are now hedged after 0.54 s, above the 0.3 s that group commit can take.
  Holding small batches later moved that to 0.94 s; see [machine-loss.md](machine-loss.md).
- **No session resumption.** The transport had it, until the server measured a resumed TLS 1.3 handshake at the cost of a full one
  (339 against 335 µs) and stopped issuing tickets.

## Starting the connect early

On separate machines, a silent loss raised per-second slate p99 from 22 to 30 ms to 90 to 110 ms for a whole sync interval, since
each device of the lost machine pays the margin once. A smaller margin would hedge ordinary jitter, at a handshake each. But a hedge
spends its first round trip on a TCP connect, which a gateway does not even accept until data arrives. So the connect now starts up to
a round trip before the step is late, and a response that arrives in time cancels it before any handshake.

`workloads/machine-loss.toml` shortened to 40 s, 60 ms median round trip, alternating runs on a shared host:

| | Slate p99 of the run, ms | Slate recovery, s | Load average |
|---|---|---|---|
| Connect when late | 86, 83, 115 | not within the run, three times | 31, 37, 26 |
| Connect early | 42, 59, 116 | 0, 0, 12 | 23, 27, 55 |

Separate machines confirmed it: 0 s in 16 of 16 runs ([machine-loss.md](machine-loss.md)).

On loopback, with no round trip to hide it in, the floor is still the 40 ms margin plus one new connection.

## 0.2.0: a budget, with an overdraft

The one-bit rule fails on a lossy network: a device whose last response was lost waits 1.5 s when its gateway dies. It also puts no
bound on a device that is late every other time. The same benchmark, which has no loss, with one figure for each run:

| Hedge at once | p99 with one gateway silent | Hedges a request while all are slow |
|---|--:|--:|
| Always | 52, 53, 55 ms | 1.01 to 1.04 |
| If the previous request was on time | 51, 53, 53 ms | 0.19 to 0.21 |
| From a budget: 2 at first, at most 3, 0.1 for each sync | 1,544 and 47 ms | 0.34 to 0.36 |
| **From that budget, overdrawn by up to 2 after a timely request** | 50, 60, 61 ms | 0.39 to 0.43 |

I expected a larger bucket to cure the token bucket's old fault, and it did not: two harmless stalls still empty it. The chosen rule
hedges twice as often as the one-bit rule in the first eight syncs of an overload, and at most one sync in ten in the long run.
Gateways now serve established connections before handshakes, so those hedges no longer delay the requests that they duplicate.

A device used to stay with the gateway that answered until its session ended. A gateway that joins would then have waited hours for
its share, so a device now follows the list as soon as its first entry changes.

## A hedge that succeeds first is free

On a network that loses a tenth of its exchanges, hedges spend the budget as fast as syncs earn it. So some devices had none left when
their gateway died, and waited 1.5 s. A hedge that is answered first has replaced a lost message or a dead gateway, and now costs nothing.
One that loses the race, or fails, is charged as before.

With 5% of requests and 5% of responses lost, and half of the devices reconnecting, `workloads/machine-loss.toml` shortened to 65 s had a
slate p99 of 31 ms, 61 ms in its worst five seconds, and a slate recovery of 0 s. That is one run, and the old rule was not run beside it.

Reading the code showed another fault. Behind nginx, a hedge's immediate 502 ended the race and cancelled the request that the gateway
was about to answer. Both SDKs now wait for that request.
