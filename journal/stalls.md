# Single slow seconds on nodes that are a fifth idle

**Problem.** At 250,000 devices a core, 0.5.0 missed `local capacity` only by single seconds with a p99 of over 250 ms, on all nodes at once and up to 70 s after the loss.

**Result.** Eight causes were traced, and removed or shortened. Two of them need a removal at the same moment, which these runs provoked. **No verdict was taken here**, for the reason under "What stands in the way".

**Method.** Temporary wrappers sampled each thread's stack every 7 ms of CPU time, in all of a node's Python processes. They also recorded each collection, each gap of over 45 ms between two rounds with the worker's
run-queue delay, the steps of each withdrawal's adoption, each lapse of [the lease](freshness-lease.md), and each witness's vote. There were four nodes of one core and 1M items, at 125,000 to 170,000 devices a core.
The 32-core AMD EPYC VM was shared, with a load average of about 70. A sync cost a worker about 200 µs instead of 110, so survivors were 70% to 90% busy. Every figure is of one run.
Old and new did not alternate, and their loads differ, so only counts and CPU times compare directly.

## Causes

| Stall | Before | Change | After |
|---|---|---|---|
| **A removal outlasts the lease.** A worker has 0.57 s from the start of the read that shows it. It read the new deltas in turn, and then ran three functions in a thread, which waits for a round whenever NumPy releases the GIL | Median 0.25 s, longest 0.73 s of 68, at 170,000 a core. Syncs waited in two runs | The deltas are read concurrently. A small change is derived on the event loop, one region at a time, and waits for no thread of low priority | Median 0.14 s, longest 0.27 s of 64, at 140,000. After a loss 0.20 and 0.44 s |
| The same just after a large delta. Each `await` cost a whole round, and rounds were long with cache misses | 0.36 s for one read. Three leases lapsed for 0.1 to 0.3 s | Four iterations of the loop follow a long round | Not measured alone, and no later run had a removal after a large delta. At 125,000, the median removal took 0.12 s, and 0.16 s after a loss |
| **A plan changes**, as it does soon after a takeover. Every worker discarded and encoded the rows of all slots in all regions | 0.5 s of CPU time. A removal behind it took 0.7 to 0.9 s, and all three leases lapsed | A step names only the slots that changed | 0.07 s instead of 0.19, for 20,000 slots in nine regions outside a cluster. The same removal took 0.5 to 0.6 s, and one lease lapsed for under 0.1 s |
| **A promoted item changes.** Each worker encoded the frames of every region, audience and cursor again. By calculation, the reference shop has such a change about once a minute | 0.65 to 0.75 s of each worker's CPU time within 3 s, in two runs | The change is appended to the cached frames, up to the protocol's eight tables | 0.15 to 0.23 s |
| **Each even second.** Heartbeats, reports, probes, gossip and the polls of etcd [fired together](shared-reads.md), on every node, in processes that outrank the worker. So a hedged sync met a stalled worker too | The worker got 33% of that 100 ms instead of 57%. Gaps took 2.4% and 7.0% of the time in two runs | Four phases. Heartbeats and probes still share their commit | At least 48% of every 100 ms, where the mean was 54%. Gaps took 0.6% |
| **A received file.** [The disk guard's threads](bug-stalled-disk-blocks-shard.md) lacked the low priority that 0.5.0 had, so this was a regression | 100 to 130 ms on all store nodes at once | They have it again | No such gap |
| A young collection in the control process or the aggregator | 30 to 110 ms, about once a minute | A threshold of 5,000 objects instead of 50,000 | 20 to 40 ms, once or twice in a run |
| **The repair of libraries**, every 5 s on one node. At nice 19 it still takes an eighth of a saturated worker's core, and that worker then shed uploads | 1.0 s of CPU time | A delta's keys are searched in the requested ones, and not the reverse | 0.39 s. A full plan went from 2.9 to 2.0 s |
| | | Records are read only if a repair is needed, and categories are looked up by bucket | 0.35 s instead of 0.6, at a busier time |

**Costs.** An answer with promoted items may have up to three more tables, and a quarter more changes than its rounded cursor needs. A removal's derivation delays rounds by up to 20 ms at a time. No format or protocol changed.

By process, the bug fixes since 0.5.0 cost nothing that the noise would show: etcd 7 and 7% of a core, control 4 and 2, aggregator 3 and 2, follower 1 and 2, and worker 72 and 73.

## The loss of the store's leader

Two traced runs paused the leader's node, of four store nodes, at 170,000 and 140,000 devices a core. [The first fix](bug-lost-node-stops-workers.md) held: no lease lapsed, and no sync was refused as `overloaded`.
In the first run, witnesses' votes renewed the leases for 2.2 s, with at least 0.34 s left. The longest sync and upload of the second took 1.7 and 4.9 s, and its worst 10 s had a p99 of 390 ms.
A third, at 125,000, had the devices' new gateway lists: the uploads' p99 was 4.5 s in the loss's 10 s, and 0.9 s from 30 s on. It missed the other two targets in the stall of the new plan, 26 s after the loss:
over 1% of that window's syncs got no answer, and an upload took 12 s. A fourth had every change:
its worst 10 s had a p99 of 300 ms, the longest sync and upload took 1.6 and 6.8 s, and no sync was refused. The uploads' p99 was 0.9 s from 10 s after the loss on, but 2.5 s in the last window, which was not traced.
All four missed the verdict, with a generator that lagged by 120 ms or more. They removed an item about every 4 s instead of every 29.

**Gateway nodes were not measured**, because `local` has only store nodes.

The lapses under CPU starvation that the lease's entry left open fit the first two rows, since the benchmark removes an item every 29 s. That run was not repeated.

## Not built

| Option | Reason |
|---|---|
| `SCHED_IDLE` for long computations | A starved thread may hold the GIL. By calculation, 50 ms of that would stop the control process's heartbeats for 2 s |
| The control process and the aggregator at the worker's priority | It only interleaves a burst, and the lower priority [ended a collapse](scaling.md) |
| Deltas of up to 8 KiB inside the head. With eight regions, most are just above the limit of 2 KiB | It would save a withdrawal's read, but every process reads the head three times a second. Not measured |
| Every adoption on the event loop | A thread of low priority uses idle time, which suits all but withdrawals |
| Fewer calls of etcd | Its 9.6% of a core on the leader were 21 proposals and 29 calls a second, with a flat profile and one collection in 10 s. Monitoring was a fifth of the calls |

**Wrong guesses.** That the takeover of shards or a worker's own collections caused the slow seconds: after a loss, no gap had either. That any small delta is cheap to derive: the first version also put a new plan on the event loop, which made gaps of up to 280 ms. The first tracer crashed the workers, and its run showed only their restarts.

## What stands in the way

- **This host.** Four shared cores could not generate 600,000 devices: the generator lagged by 8.5 s. So neither 300,000 nor 400,000 a core was run.
- **The core.** A store node's other processes take 13% to 16% here, half of it etcd. On an idle host, a survivor's worker took 75% to 79% at 250,000 a core, which is 90% to 95% at 300,000. So that load needs a cheaper sync, whatever the stalls.
- The node that takes over the catalog hashes its blobs and plans all libraries, and loses an eighth of its core to that for about 15 s.
- **Workers can differ by a revision for up to 6 s**, until their next common adoption. On separate machines with 3,000,000 devices, all but two gateways refused 3% of their syncs with `retry_elsewhere` between two such times.
  A worker [now catches up](bug-gateway-behind-device.md) with such a device.
- A removal that arrives with a new plan still takes about as long as the lease allows.
- A whole row's change, such as a promoted item's title, still discards that item's frames.
