# The slowest syncs around a release and a loss

**Problem.** [135,000 devices a core passed one run of three](capacity-with-compiled-transport.md), although workers averaged at most 68% of a core. Single seconds had a p99 of over a second.

**Method.** Temporary wrappers traced `benchmarks.fleet.parallel` on an otherwise idle 32-core VM, with four 1-core nodes, 1M items and the reference shop. They recorded each thread's CPU time and
run-queue wait every 100 ms, each main thread's stack every 11 ms of its CPU time, every cache miss, collection and call in a thread pool, and each gap of over 20 ms between two rounds of datagrams.

## Causes

| Stall of a worker | Length | Change |
|---|--:|---|
| A node receives a file of about 20 MB. Its supervisor hashed and wrote it at nice 0, and the worker has nice 10. All store nodes stalled at once: twice in a release, and about 26 s after it | 110 to 330 ms | The thread pool of every process has the priority of long computations. The socket then slows the sender too |
| The control process encrypts that file for three holders | 80 to 140 ms | A process that outranks the workers sends 24 MiB/s a core to each |
| The first syncs in a new feature space miss about 300 fragments | 100 to 170 ms, several times within 0.5 s | Shadow traffic |
| An aggregator sums a sealed segment | 40 to 70 ms | It does so in a thread |
| The batch after a stall outgrew the output buffer, and the new one's huge pages were faulted in | 25 to 36 ms | The buffer fits a full batch |
| The rate limiter allocated its next table | 15 ms in every 10 s | Two tables alternate |

## Shadow traffic

The [earlier warming](fixed-cost.md#the-change-of-the-feature-space) listed what a device would need, and mostly guessed wrong. The re-encoding is itself a revision, which changes priors.
So it had discarded the variants that the list came from, and no device had the revision for which the promoted items were encoded.

A worker now copies each region when it loads a space, and repeats one sync of each batch in the copy, for at most a quarter of its time. A copy shares the immutable fragments.
In the 2.5 s before the release, that builds about 500 fragments in 230 ms. The misses of the busiest half second at the release fell from 97 to 124 ms to about 40 (three nodes, 80,000 devices a core, one run each).

## A removal behind a starved thread

A worker derives each revision in a thread of low priority, and only a removal's at the event loop's. But a removal could arrive while an ordinary adoption waited for the core, beside the encoding of packs.
At 190,000 devices a core, the [lease](freshness-lease.md) then expired for 703 syncs. No thread can regain its priority, so the removal now starts the same derivation again at the loop's.
The thread also lists the checkpoints, which took the loop 12 to 40 ms after a large segment. Snapshots reuse one cache of samples, whose allocation took 12 to 18 ms. Neither was measured alone.

## The refill's limit

A worker sent one block of vectors instead of six while it ran or waited for its core for over 87% of the time. From 160,000 devices a core that was often so without any backlog,
and the refill took 19 to 29 minutes. With a limit of 97% it took 17.1 to 17.5 minutes up to 200,000.

## Runs

None of these alternated, and all but the last three rows were traced. The changes were not timed apart: the table of causes has the length of each stall, and no gap exceeded 120 ms in seven traces after the changes, against one to five in each of six before.
Each cell has the p99 of the run and of its worst 10 s, in ms. Bold passed.

| Server | Loads at once | Devices a core | Runs |
|---|--:|--:|---|
| 31e690df | 3 | 135,000 | 87, 260 |
| | | 160,000 | 98, 360; 150, 1,200 |
| The same, with workers at nice 0 | 3 | 135,000; 160,000; 180,000 | **80, 120**; 110, 270; 260, 560 with a lagging generator |
| 97e44a19 with the first table's changes and the refill's limit | 3 | 160,000 | **98, 210** |
| | 2 | 190,000 | **82, 110** |
| The same, with workers at nice 0 | 3 | 160,000 | **83, 100** |
| The same, with the other processes at nice 5 too | 3; 2 | 160,000; 190,000 | 97, 330 where the generator lagged; **78, 93** |
| 593d2a8f with the restarted adoption and the refill's limit | 2 | 230,000 | 250, 3,500; 120, 3,100 |
| | | 200,000 | **84, 100** |
| | | 200,000, while the VM's cores waited 1,718 s for their host | 23,000, 38,000; 25,000, 42,000 |
| | | 260,000 | Overloaded from the release on |

**The generator needs more cores than three loads leave it.** With six, it lagged by 120 to 670 ms in two to five seconds of most runs, and those were slow seconds too. With twelve, its p99 stayed near 4 ms.
So a part of the gain between the rows with three loads and with two is the measurement's.

## Not kept

| Option | Result |
|---|---|
| Workers at nice 0, level with etcd or above it | The time in gaps of over 25 ms fell by 16% to 61% in three pairs, and the p99 by 1 to 15 ms. It removed no miss without the other changes at 160,000. The lower priority [ended a collapse on VMs](scaling.md), which was not repeated |
| glibc's `mmap_threshold` at 4 MiB and `trim_threshold` at 32 MiB in workers, against page faults | No gain in one pair at 230,000, and 45 MiB more |
| A fixed rate for received files | Rejected on paper. It would slow an import and a repair on idle nodes, whereas a low priority does not |
| Workers change their space at different times | Not built. It would let a hedged sync find a free worker, but the shadow traffic removed the stall |

**Wrong guesses.** That garbage collections, loading a blob into memory or the handshakes of packs caused stalls: no long gap had a collection of over 7 ms, a load already ran in a thread, and handshakes rose by less than half for one second.

## What limits it now

- **The core, for 6 to 8 s after the loss.** At 230,000, the survivors' workers then want 85% to 97%, and the store's new leader spends 25% to 33% on its other processes. The worker's mean of 79% is
  28 for TCP and TLS, 21 for answers, 18 for sending datagrams, and 12 for the rest. There is no margin for a host that takes a part of the cores.
- A release still encodes the packs twice, for the re-encoding's checkpoint in each space. That takes about a tenth of a core for 13 s, at a low priority.
- Priorities apply only within one scheduling group. By the kernel's documentation, `catalog reencode` in another session or cgroup than the node gets up to half of a busy core despite nice 19.
  The benchmark does not show that, because the command shares its group with the generator. It was not measured.
