# The backlog of a surge

**Problem.** After three times the capacity for 60 s, new syncs were normal after 70 s or never, and uploads only once the backlog was gone ([bug-overload-collapse.md](bug-overload-collapse.md)).

## Roofline

Let C be the capacity in syncs a second, and the normal load 0.6 C. The surge leaves 120 s of work, for which the spare capacity needs 300 s. A bound of 1.25 times that leaves 8% of the worker for everything
that the waiting devices send. A sync costs about 125 µs in the reference mix. These are calculations:

| What the waiting devices send | Rate | Cost of each | Share of the worker |
|---|--:|--:|--:|
| A datagram every 20 s, which the kernel's filter drops | 5.4 C | None in the process | 0 |
| The same, refused once in 120 s | 0.9 C | 10 µs in a kernel, and about 40 in the interpreter | 7%; 29% |
| A probe every 130 s, refused after its handshake | 0.8 C | 450 µs | 290% |
| A retry over HTTPS every 20 s | 0.6 C | 500 µs, if served | 240% |
| Both kinds of connection, accepted and reset | 1.4 C | 25 µs | 28% |

So the connections must be recognized before they are accepted, and silence is cheaper than any refusal.

## Recognizing a retry over HTTPS

A browser controls only the host and the port of a connection.

| Option | Assessment |
|---|---|
| A mark in ALPN | `fetch` and the phones' HTTP clients cannot set it |
| A second name, read from the ClientHello | It needs an accept for each retry: the last row above, and over a whole worker after a tenfold surge |
| Remember the addresses that were reset | The same cost. A NAT or a proxy defeats it, and a retry goes to another gateway |
| Retry so rarely that the spare capacity suffices | The first retry would have to wait over two minutes, also after a tunnel |
| **A second port, which a balancer reaches by a second name on port 443** | The kernel drops the excess |

**It is off by default.** `fetch` cannot tell an overloaded port from a blocked one. Returning to the main port now and then would protect against a firewall, but only at intervals of over
four minutes does that stay below the spare capacity. Not built: each device verifies the port once, with an upload, and uses it only afterwards. That would make it a safe default.
A device without a slate never uses the port, and a scrolling one leaves it after five rounds.

## Changes

| Change | Why |
|---|---|
| Only urgent syncs that wait or are dropped raise the shed level | A backlog of delayed ones had refused all uploads, and sent every device few details |
| Uploads get half as much of a round as delayed syncs, and the kernel's filter passes them | They came last |
| Delayed syncs precede the retry port | Three fifths of its handshakes are their probes, which end when they are answered |
| Delayed syncs are refused only in proportion to the probes on the main port | One stall of 150 to 300 ms had made a worker with spare time refuse early retries, each of which then waited a second |
| A kernel seals those refusals, with one message for 32 | The interpreter had encoded each |
| Silence after an address validation no longer makes the network unknown | An overloaded gateway drops the second exchange like any other. The device took that for a path that drops large datagrams, and probed at once |

## An upload's backoff

It grew threefold up to 30 s, so a request that met a silent gateway and an election waited 9 or 27 s more. It now grows by half up to 10 s, for ten rounds instead of six, which span about the same time.
The price is four more attempts for each upload in a long outage. A constant 3 s would have needed over twice as many. After the tenth round an upload waits for the next sync, as before.

## In virtual time

`tests/gateway/test_overload_recovery.py` has the real datagram server and the SDK's scheduler, with a refusal at a fifth of a sync. At a normal load of 60%, the surge left about 12,100 syncs, for which the spare capacity needs 303 s.

| | Backlog gone after | Probes |
|---|--:|--:|
| With the retry port | About 310 s | 10,480, of which almost none got a handshake |
| Without | About 510 s | 2,971 |

The model at 90% of the capacity, which had been an expected failure, passes with the retry port. **Wrong guess:** one handshake in 50 ms on the retry port is negligible. It took a fifth of the model's slow
worker, so the pause now follows the worker's speed.
