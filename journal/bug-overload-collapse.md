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

**A normal load of 60% still did not recover**, in the virtual-time test. Three more loops sustained it:

| Cause | Fix |
|---|---|
| A late sync and its early retry had one priority, so a third of the answers were duplicates, and urgent syncs always had a backlog | Both SDKs send that retry as a delayed sync |
| A refusal did not restart the wait for a probe, so a device that returned probed as soon as it was late | A refusal over UDP restarts it |
| New syncs expired behind 256 refusals | A worker serves them, and one delayed sync, after every 32 refusals |

These are the new syncs that took over a second, 90 to 120 s after the surge, with one seed:

| Normal load | Before | First fix | First two | All three | Waiting sessions, with all three |
|---|--:|--:|--:|--:|---|
| 60% | 27% | 22% | 14% | 0% | Gone within 10 minutes |
| 80% | 43% | 31% | 39% | 1.3% | Shrink by 2% of the capacity |

The first fix costs a device whose gateway is silent its priority at the next one. A round that refuses may now serve 256 syncs before HTTPS has its turn.
Allowing 3 handshakes instead of 16 after such a round recovered 30 s sooner, but would leave devices without UDP 2% of the worker. Ending the round after 96 syncs,
or after 16 refusals, left most of the spare time to the probes.

**Real processes did not confirm a gain.** These runs had one worker, slowed five times, with `overload --devices 13000 --rate 450`, which is about 40% of its capacity.
They shared three cores with the generator, on a busy machine.

| Code, in the order of the runs | Sync p99 before the surge | Normal after | Sync p99 just after the surge, over UDP | With HTTPS |
|---|--:|--:|--:|--:|
| With the three fixes | 40 ms | 69 s | 130 ms | 52 s |
| Without | 24 ms | 31 s | 250 ms | 13 s |
| With | 48 ms | 72 s | 120 ms | 46 s |

The machine was faster in the second run, so the cause of the difference is unknown. The longer rounds probably explain a part of it: handshakes fell by half just after the surge.
In virtual time, which has no devices without UDP, the fixes leave the recovery at 25%, 40% and 50% as fast as before. No real run had a load of 60%.

Old and new code then ran side by side, on separate cores. A saturation run beside the second row measured a capacity of 750 syncs a second. No acknowledged upload was lost.

| Arguments | Surge | Normal after, with the three fixes | Without | UDP alone, with | Without |
|---|--:|--:|--:|--:|--:|
| `--devices 7000 --rate 568` | 2.3 times | 45, 48, 46 s | 41 s | 0, 0, 46 s | 40 s |
| `--devices 12000 --rate 1000` | 4 times | Not within `--seconds 240`, three times | 155 s | 43, 94, 32 s | 119 s |

The generator missed its own bound in all runs of the second row. Still, they suggest that the fixes move the cost of a large surge to devices without UDP.

**Still open.** At 90% of the capacity, about 2% of the new syncs stay slow on a worker for 500 syncs a second, and the waiting sessions do not shrink unless they end.
Probes fill the share of handshakes that devices without UDP need, and a gateway recognizes a probe only after its handshake. Apps up to 0.3.0 lack the first
two fixes. With a variant of the third, they recovered at 50% and not at 60%.

**Tests.** `tests/gateway/test_overload_recovery.py` runs the datagram server against the SDK's scheduler in virtual time, and has the open case as an expected
failure. `test_connections_do_not_expire_in_the_accept_queue_while_datagrams_overload` in `tests/gateway/test_server.py` uses real sockets.
[results.md](../docs/results.md) has the runs on real processes.
