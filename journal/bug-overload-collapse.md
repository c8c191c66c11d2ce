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

**The third fix had kept HTTPS from recovering**, as runs with a timely generator showed. Its backlog drained, but then the refused devices returned, a few at a time.
Each arrival prolonged the datagram round, and each of a new connection's steps waited for a round, so the p99 stayed at 110 to 430 ms. There are two changes:

1. Only a full batch of refusals prolongs a round.
2. While connections are active, a round serves one delayed sync instead of four.

These runs had `--devices 7000`, a capacity of 604 syncs a second, and a generator lag of at most 13 ms at p99. They ended 170 s after the surge. Up to three shared six cores of a busy machine.

| Code | Normal after three times the capacity | After four times |
|---|---|---|
| Before | Never; UDP after 76 s | Never; UDP after 63 s |
| First change | 67 s | Never: the p99 stayed near 110 ms |
| First change, and always two delayed syncs a round | 71 s, but the waiting sessions drained over a third more slowly | Not run |
| Both changes | 52 s | 76 s |
| Both, in the final runs | 69, 75, 72 s | 113, 123, 116 s |

With the first change alone, `--devices 12000 --rate 1000 --seconds 360`, five times the capacity, was normal after 213 s. Its generator lagged by 22 ms and ran out of sockets.

**Still open: a normal load of 90%.** The surge leaves 120 s of work, which takes at least 20 minutes at 10% of the capacity. Refusing every waiting device once in two minutes
takes 20%, and without refusals their probes take more. A gateway recognizes a probe only after its handshake. Apps up to 0.3.0 lack the first two of the three fixes, and
recovered at 50% but not at 60%. These attempts ran in virtual time, with one seed:

| Attempt at 90% | Waiting sessions 30 s after the surge | After 480 s |
|---|--:|--:|
| None | 12,385 | 13,885 |
| Handshakes pause, so that refused probes take at most 4% of the time | 12,091 | 13,005 |
| Almost no handshakes at all | 12,246 | 12,337 |
| The limit of 4%, and no refusals | 11,781 | 8,671 |

Only the last shrinks the backlog, and it does not restore service. With a tenth of the devices on HTTPS, 88% of their new syncs still took over a second after 480 s, against 98%.
At a normal load of 25%, 65% of them did so after 120 s, against none. It would also let a few forged probes stop all handshakes. So none was kept.

A later attempt made refusals rarer: waits of up to 2,400 s instead of 120 s, spaced at 5% of the worker's speed instead of 25%. The waiting sessions still grew, from 12,488 after 30 s to 14,041
after 480 s, against 12,504 and 14,101 without it. So the length of the wait is not what sustains the backlog, and the change was not kept.

**Tests.** `tests/gateway/test_overload_recovery.py` runs the datagram server against the SDK's scheduler in virtual time, and has the open case as an expected
failure. `test_connections_do_not_expire_in_the_accept_queue_while_datagrams_overload` in `tests/gateway/test_server.py` uses real sockets.
[results.md](../docs/results.md) has the runs on real processes.

## The figures of release 0.4.0

One node of 0.4.0 with one worker, slowed five times, ran on a busy AMD EPYC virtual machine, where three runs at a time shared six cores. The generator uses the SDKs' retry policy,
and its lag stayed within 6 ms at p99.

```sh
fleet="python -m benchmarks.fleet local --directory /tmp/fleet-overload --nodes 1 --items 100000 --slowdown 5"
$fleet saturation --devices 7000 --rate 1100              # The capacity: 604 syncs a second.
$fleet overload --devices 7000 --rate 604 --seconds 240   # Three times that for 60 s.
$fleet overload --devices 7000 --rate 805 --seconds 240   # Four times.
```

The 7,000 devices use almost a quarter of the capacity, like 41,100 on a core. The surge's sessions wait until they are answered. Service is **normal**
once new syncs, over UDP and HTTPS together, have a p99 within 100 ms in each of ten consecutive seconds.

| Figure, three runs each | Three times the capacity | Four times | Target at three times |
|---|---|---|---|
| Goodput during the surge, of 604 a second | 95%, 95%, 94% | 91%, 89%, 91% | 85% |
| Normal after the surge's end | **69, 75, 72 s** | 113, 123, 116 s | 5 s |
| Acknowledged uploads that were lost | 0 of 15,096 | 0 of 7,150 | 0 |

The surge's own sessions take minutes longer, because they are two or three minutes of work. Until then, most uploads are refused, and the p99 of new syncs
reached 120 ms in some later 10 s.

On an idle 32-core machine, with a capacity of 623 syncs a second, three runs at three times that were normal after 80, 85 and 82 s, with a goodput of 86% to 88%.
When that machine's capacity was only 440 (`--devices 5100 --rate 440`), one of three runs was normal after 86 s, and **two never were**: their p99 fell to 75 to 230 ms after 80 s, and stayed there.
Their syncs over UDP were normal after 81 and 86 s, and no upload was lost.
