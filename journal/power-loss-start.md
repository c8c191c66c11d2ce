# Where a start after a power loss spends its time

**Problem.** Syncs should be normal 15 s after the power returns to all nodes. They took [32 s or more](gateway-start.md#after-a-power-loss), although [idle nodes were ready in 7 to 10 s](startup-snapshots.md). [Separate machines](full-size-runs.md#a-zones-loss-and-a-power-loss) have the latest figures.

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

# The start of gateway nodes on separate machines

**Problem.** With 3,000,000 devices, the 15 gateway nodes of release 0.5.0 answered their first syncs 27 s after the power returned. The target is 12 s. **It is not shown to be met:** a run with the first four changes below took 20 to 23 s, and none has followed the last two.

**Method.** Temporary wrappers logged each step's wall and CPU time in every process. The cluster had the reference shop with 1M items, four store nodes and a gateway node with two workers, without devices.
They all shared three cores of a busy AMD EPYC machine, so the CPU times are usable and the wall times vary by a second. A run in virtual time showed the waits alone.

| A gateway node's step | CPU s | It waits for |
|---|--:|---|
| The command imports its modules | 1.2 | |
| It joins again | 0.1 | Up to 1.5 s for each attempt while the store has no leader |
| The follower, the control process and each worker import theirs | 1.2, 1.7, 1.2 | The join |
| Each worker loads its kernels | 0.2 | |
| One worker downloads the index of 268 MB, if the cache lacks it | 1.3 | 4.4 to 6.8 s, even as the only node |
| One worker copies and verifies it, and the other verifies that copy | 0.45, 0.22 | The store's head |
| Each worker reads 64 buckets of revoked devices, one after another | 0.1 | 1.7 s with an idle store, and 4.1 s with a starting one |
| Each worker indexes the orders, and warms its caches | 0.6 | The index |
| The majority's clock | | New heartbeats of most store nodes: 0.5 to 1.9 s after the election, in virtual time |

## Changes

| Change | Gain by itself | Test |
|---|---|---|
| A gateway node synchronizes its cached index, within 5 s of a download | No download after a power loss: 4.7 s to the first release instead of 9 to 10. Linux writes a file back after about 30 s anyway, so this matters only after a recent download. On separate machines no node downloaded it, but their caches were two minutes old | `tests/cluster/test_power_loss_start.py` |
| A worker verifies the blobs of its saved snapshot while the store has no leader | 0.7 CPU s precede the election instead of following it. Only the blobs that the store's head names are served | The same |
| SciPy and the catalog's writer are imported where they are used | The control process takes 1.15 s instead of 1.7, the follower 0.85 instead of 1.2, and a worker about 1.0 instead of 1.2 | `tests/test_import_directions.py` |
| A stopped member's log is scanned, and a starting worker loads its catalog, at the normal priority instead of the bulk one | A restarted store node starts etcd after 1.4 to 1.9 s instead of 2.3 to 4.0. The worker's part was not measured alone | `tests/cluster/test_priorities.py`, for the worker |
| A join skips the votes on the receipt key until the store has answered | 0.5 s of each attempt, whose timeout is 2 s | `tests/cluster/test_power_loss_start.py` |
| The buckets of revoked devices are read in four ranges | 0.2 to 0.7 s instead of 1.7 to 2.3 with an idle store, and 0.3 instead of 4.1 with a starting one | `tests/access/test_revocations.py` |

With all of them, in three alternating pairs, both workers served 1.4 to 1.8 s after a paused store first answered, instead of 1.9 to 2.9 s. Four of those six starts also got a snapshot from a store node.
When all five nodes restarted on the three cores, the gateway node took 16.9 s instead of 20.5, in one pair.

## The run on separate machines

| Seconds | What happened |
|--:|---|
| 2.7, 3.2 | Two store nodes start etcd |
| 3 | The gateway nodes have joined |
| 6 to 7 | Their workers refuse the first syncs |
| 9.3 | The store has a leader. The benchmark's own command took 0.9 of one member's two cores from 3 to 9 s, and the other member's machine lost 0.7 cores to its host |
| 11 to 13 | The workers have loaded the catalog |
| 19 to 21 | They serve. A gateway node had about one idle core meanwhile |

**Wrong guess:** that loading the catalog was the last step. On one host the revocations overlapped it, and only this run showed a wait of 8 s. The logs do not name its cause, but 64 reads of 0.13 s at saturated store nodes fit it.

## What stands in the way

- The election. Without that wait of 8 s, the gateway nodes would have served about 4 s after it, so 12 s needs a leader after 8. A store node's two cores import five or six processes' modules meanwhile.
- Receiving the devices' 27,000 packets a second takes 1.0 to 1.4 of a gateway node's three cores, before and after its ports open. Nothing was changed for that.
- Five interpreters import for 5.3 CPU s in two stages. Forking them from one would save about half. It was not built, because each role has its own allocator settings, which glibc reads at the start.
- A node with an empty cache downloads at 40 to 60 MB/s, through two Python processes.
