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

**It was off by default** until [retry-port-by-default.md](retry-port-by-default.md). `fetch` cannot tell an overloaded port from a blocked one. Returning to the main port now and then would protect against a firewall, but only at intervals of over
four minutes does that stay below the spare capacity. Not built: each device verifies the port once, with an upload, and uses it only afterwards. That would make it a safe default.
A scrolling device, or one without a slate, leaves the port after five rounds. A new installation knows it only if the app names it, which the Kotlin and Swift SDKs cannot yet.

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
| Without, as for released apps | About 515 s | 2,971 |
| The earlier server and model | About 495 s | 2,842 |

The model at 90% of the capacity, which had been an expected failure, passes with the retry port, and still fails without it. After ten times the capacity for 60 s, none of the next 1,794 new syncs
took over a second. The model has one seed, and no device without UDP. **Wrong guess:** one handshake in 50 ms on the retry port is negligible. It took a fifth of the model's slow
worker, so the pause now follows the worker's speed.

## Real processes

```sh
python -m benchmarks.fleet local --nodes 1 --items 100000 --slowdown 5 overload --devices 16000 --rate 1300 --seconds 330
```

The normal load is a quarter of `--rate`. At 60%, a slowed worker has no spare time, because each round's fixed cost is multiplied too. Each row is one run on four cores of a busy machine, and
adds to the row above. The generator's devices all know the retry URL. No run broke a promise.

| Code | Normal after | Sync p99 by 10 s, from 10 s on | Goodput | Removals, p99 | Uploads |
|---|--:|---|--:|--:|---|
| Before, with the earlier generator, which lagged by 3 s at the surge's end | Not within 100 s | 3.4 s to unanswered | 93% | 120 s | Almost none for 90 s |
| The changes above, and a round's size is kept during a backlog. The generator lagged by 13 s | 55 s | | 82% | 89 s | |
| New installations use the retry port too | 77 s | 130 to 330 ms for 70 s | 89% | 75 s | At the normal rate at once |
| **No packs are listed during a backlog, and a slow worker has fewer handshakes a round.** Beside the first row | **12 s** | 34 to 170 ms | 94% | 75 s | p99 0.6 to 1.1 s from 10 s on |
| The same, later, beside the next row | 13 s | 45 to 270 ms, once 1.2 s | 78% | 75 s | p99 0.7 to 2.9 s |
| The same with `--no-retry-port`. The generator lagged by 1.4 s in the surge | 235 s; UDP alone 12 s | 1 to 190 s | 78% | 88 s | At the normal rate; slow over HTTPS |

- **The target of 5 s is missed**, and so is that of the backlog. In the fifth row, the syncs over UDP were answered after about 255 s, and most over HTTPS still waited at the run's end, 5 s later.
  The spare capacity needed 173 s at `--rate`, or 240 s at the 1,020 syncs a second that the worker then reached. Both goodputs of 78% are relative to a rate that was measured earlier.
- **New installations were the largest surprise.** They are 1% of the sessions, but each downloads five packs. The capacity from `saturation` omits that work, because an overload sheds it.
- **Rounds probably shrank by themselves.** A short round raises the measured cost of a request, which shortened the next ones. That fix was not measured alone.
- In the surge's second 10 s, the earlier generator sent 295 probes a second, and the new one none. The silence after an address validation is the only change that explains it.
- The first runs were invalid: each session that waits for the retry port holds a socket, and the generator ran out of them. It now starts more processes.
- At full speed, one worker served 8,700 syncs a second. With 270,000 devices and 1.4 times that, three cores lagged by 8 s, so that run gives no latencies.

**Not run validly:** a normal load of 60%, a tenfold surge, released apps against the new gateway, `udp-blocked`, and a surge during a release and a loss. Two tries of the last had a generator lag of 1.8 and 13 s.
On 32 idle cores, with `RATE` from the first command and `DEVICES` at 32 times that:

```sh
fleet="python -m benchmarks.fleet local --directory /tmp/fleet-benchmark"
$fleet saturation --nodes 1 --devices 150000 --rate 10000
$fleet overload --nodes 1 --devices DEVICES --rate RATE --seconds 480
$fleet overload --nodes 1 --devices DEVICES --rate RATE --surge-factor 10  # It may need several generator machines.
$fleet capacity --devices 200000 --surge-factor 3
$fleet zone-loss --nodes 6 --devices 600000
```
