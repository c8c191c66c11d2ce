# An overload outlasted its surge

**Found by** the [overload benchmarks](datagram-overload.md#three-times-the-capacity-for-60-s), and reproduced on one machine with a worker five times as
slow. The normal load was half of its capacity. Devices sent 2,900 datagrams a second 20 s after a threefold surge, and still 2,600 two minutes later.
Almost no upload was accepted, and new syncs over HTTPS had waited up to a minute.

**Causes.**

1. A device whose datagrams stay unanswered probes HTTPS. The gateway paid for each handshake and then refused the probe. Handshakes also outranked
   delayed syncs, so the probes used the time that would have ended them.
2. A busy round accepted 4 connections from a kernel queue of 4,096. Once that filled, every accepted connection had already timed out,
   and no handshake completed for as long as the surge lasted.

**Fix.** Both parts are in the gateway, so they also help released apps.

1. Once no urgent datagram waits, a worker that has recently dropped syncs serves four delayed ones a round, and refuses the others without
   reading their messages. `retry_after_ms` spaces their return. A waiting device neither retries nor probes. The refusal carries a ticket, or
   a device would run out of them and move to HTTPS. During the surge itself nothing is refused, because that halved the goodput in earlier runs.
2. While urgent datagrams overload a worker, it shortens the kernel's queue to 4 and empties it in each round.

**Cost.** After a long surge a refused sync waits up to 180 s, even if capacity is added or another gateway is idle. That includes a scrolling device whose
round had failed. Handshakes now take a share of a surge's goodput.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Silence, with a fixed share for delayed syncs | The probes continued, and the backlog hardly shrank |
| Retries spaced at the worker's full speed, within 60 s | Devices returned faster than the spare capacity, and were refused again and again |
| Three handshakes a round until the backlog is gone | Devices without UDP starved |
| Rounds that shrink with the worker's speed | Their fixed cost lowered the goodput to between a third and two thirds |

**Still open.** If a worker's rounds take longer than a device's early retry, new syncs arrive twice, and a refusal comes after the probe.
With a normal load of about 60% of the capacity, a slowed worker then stays slow. An SDK that abandoned its probe at any answered datagram might help.

**Tests.** `tests/gateway/test_overload_recovery.py` runs the datagram server against the SDK's scheduler in virtual time, and has the open case as an expected
failure. `test_connections_do_not_expire_in_the_accept_queue_while_datagrams_overload` in `tests/gateway/test_server.py` uses real sockets.
[results.md](../docs/results.md) has the runs on real processes.
