# Simulating millions of devices

## Problem

The promises are properties of real clients talking to real servers, and the headline figure needs 3 million
connections. A load generator that replays canned requests proves neither: it has no cache, no backoff, no hedging
and no upload queue, and those decide what the server sees in a failure.

## Light clients are the real protocol client

| Option | Cost | What it would miss |
|---|---|---|
| A full `Device` for every session | About 2 ms for each viewport, so 0.75 ms a second for each device | Nothing |
| The SDK's `ProtocolClient` and transport, without the re-ranker | About 0.07 ms a second for each device | Ranking, which the server cannot observe |
| A hand-written client | Not built | Every bug in the SDK's retry, hedging and storage logic |

The second was chosen for all but a sample of sessions. A profile of one process (6,000 devices, 2% full clients,
10% of responses lost, a shared host) shows why a hand-written client would gain little:

| Share of CPU | Work |
|--:|---|
| 26% | The client's side of TLS handshakes, with certificate verification |
| 17% | Full clients' viewports |
| 13% | The event loop and socket calls |
| 9% | Verifying and installing slates |
| 3% | The streaming checker |

Handshakes and sockets are the floor for any client with its own verified connection, and nothing else exceeds 10%.
The first estimate, 0.6 ms for a sync and 3 ms for a session, predicted 0.2 cores for this process, which used
0.53; the process count now assumes 1 ms and 5 ms, and aims at a load of 0.4.

## Starting in a steady state

Starting every initial session at once is a storm of handshakes that no steady state contains.

1. **Spread over one sync interval.** That is still four times the steady handshake rate, because a mean session
   lasts four intervals. A gateway load test on virtual machines collapsed under such a start.
2. **Spread over one mean session, with no arrivals and no session ends until then.** Handshakes come at exactly the
   steady rate, and the run is in its steady state when the ramp ends. This is what a long warm-up now does.

A short warm-up keeps a shorter ramp, which leaves all sync timers in phase. Forcing an extra sync to spread them
would double the load of the first minute, so each device's monotonic clock instead jumps forward once, by the
amount that makes the phases uniform.

## Keeping the simulator out of the measurement

- Latency counts from when a request was due, so simulator lag is charged to the server, never hidden.
- A full garbage collection over 10,000 live clients would stall a process for longer than the latency bound. Stopped
  clients have their reference cycles broken, and a full collection runs only when memory has doubled.
- Turning off full collections was not enough. CPython starts a young collection when allocations exceed
  deallocations by a threshold, which in a steady state takes seconds, so the "young" generation held most live
  objects. A callback showed pauses of 156 and 198 ms. Collecting the young generations every 50 ms instead cost no
  measurable CPU or memory, and took slate p99.9 from 144 ms to 20 ms (5,000 devices, one run each, side by side).
- Sessions that the drain cuts short do not train. At first they did, and 45,000 uploads in 18 s on a shared host
  left 39% of the run's uploads undelivered: a burst that the workload had not asked for.
- A new device starts from a copy of another's cache. Copies that were seconds old put new sessions ahead of
  gateways still loading a release, the likely cause of a p99 of 2.2 s for two seconds. Copies are now at least two
  minutes old, as an earlier session's would be, and that peak did not return.
- A hedged request waits one round trip on the first connection before it opens the second. That wait is injected
  delay, and is subtracted; the hedge margin and the server's time are not.
- One source address has about 28,000 ports, so loopback connections spread over 127.1/16.

## A false alarm worth keeping

The first 30,000-device run reported that four versions did not follow from their parents. The cause was the test:
the source tree was updated during the run, and restarted nodes loaded another prior, toward which weight decay
pulls. Long runs now start from a frozen copy. It also showed that the priors are part of the update rule, and
must not change under one feature schema.
