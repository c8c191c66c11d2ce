# Where a start after a power loss spends its time

**Problem.** Syncs should be normal 15 s after the power returns to all nodes. They took [32 s or more](gateway-start.md#after-a-power-loss), although [idle nodes were ready in 7 to 10 s](startup-snapshots.md). **The target is still not shown to be met.**

The runs are of `python -m benchmarks.fleet local power-loss --nodes 3 --devices 120000 --seconds 60`, with 1M items, on four cores of a busy machine. A wrapper gave each node one core and the generator one, instead of two and two.
The processes are killed, so the page cache survives. The normal load took a third of each node's core.

## The first node's core

| Seconds after the supervisor's first message | Before | After the fix |
|---|---|---|
| 0 to 3 | Four interpreters import their modules | The same |
| 3 to 5 | etcd starts, and elects a leader | The same |
| From 5 | The worker loads the catalog, and refuses syncs | The same |
| The first slate | At about 14 s | At about 10 s |

**The catalog needed about 1 CPU second, and took 9 s.** Its thread has a seventh of the event loop's share, and got 0.1 of the core while the loop got 0.7. The guess was that refusals cost that much, but there were only 700 a second.
A profile showed empty rounds of the [retry port's](surge-backlog.md) server. While datagrams have a backlog, it pauses its accepts, but its listening socket stayed readable, so each round started the next.
A starting worker has a backlog all the time, and sleeps between its rounds precisely to leave the core to that thread.

A paused server now stops polling the socket for 5 ms at a time. That is short because a new budget can end the pause early. The same loop could take a serving worker's idle time, which was not measured.

## Until syncs are normal

| Run | Normal after | The last second with a p99 above 250 ms | The generator's worst p99 lag |
|---|--:|--:|--:|
| Before | 32 s | 24 s | 4.1 s |
| Before, with a profiler | 22 s | 21 s | 2.8 s |
| After, while other programs took up to half of the cores | Not within the run | 18 s, and three later ones | 2.4 s |
| After, likewise, with 60,000 devices | 19 s | 18 s | 1.2 s |

**None of these is a verdict**, because one core cannot generate the whole backlog in time. The nodes answered it at up to 3,700 syncs a second each, and had idle time meanwhile.

## Not tried

- The supervisor scans etcd's log in a thread of the lowest priority, so etcd starts only after the other processes' imports. At the normal priority, its election would overlap them, which should save about a second.
- The control process verifies and decodes the catalog at the same time, for about 3 CPU seconds. It could wait until the worker is ready.
- A run with at least three cores for the generator.
