# The reference shop's fixed cost

**Problem.** [With the compiled answers](reference-shop.md), the first 7,500 devices took 26% of a core, and each further 7,500 only 5%.

**Method.** `benchmarks.fleet local`, with 1M items and temporary wrappers that logged each kind of miss by thread CPU time, and each gap of the event loop. The host's load average was 15 to 200 on 32 cores,
so CPU times are usable, and latencies are not. A sampling profiler showed only a third of this cost, because it attributed little to threads and nothing to bursts.

## What it was

Every adopted revision, one in 6 s, discarded nearly every fragment of eight regions. The misses then came at once, and held the event loop for 70 to 190 ms.
That alone exceeds 1% of the time, and so decides the p99 of a busy worker.

Percent of a core in 30 s. Before: one node with 100,000 devices. After: one node with 150,000. Each row is the gain of its change alone, because the wrappers time them apart.

| Cost | Before | After | Change |
|---|--:|--:|---|
| Overlays of offers, with their thread | 6.9, and 1.5 once warm | 0.1, and 0.6 while cold | A kernel scans the slots, and caches each parsed price. An overlay of 10,000 rows took 12 ms, and the mean is now 0.3 ms. Only sale prices still need the interpreter |
| Promoted items | 1.0 to 2.2 | 0.5 | They last until one of their items changes, and cursors are rounded by changes instead of by revisions |
| Explored and new items | 1.4 | 0 | A kernel encodes and caches them |
| Variants and rules | 0.6, and 1.5 after a release | 0.1 | They last until an item of a campaign changes. Rules are shared by their digest |
| The assignments and selections of pages | 0.6 | 0 | They last until the stock of one of the page's slots changes |
| Category groups | 0.2, and 1.5 after a new plan | 0 | A kernel encodes them in each sync, which needs no cache |
| Logs of details, moved offers, returns and the slate's revision | 0.9 | 0.1 | The step's thread builds them, or takes over the previous ones |
| Adoption on the event loop | 0.24: 14 ms | 0.03: 2 ms | `ItemSource` and the withdrawals moved to that thread |
| That thread, with the index of orders | 0.25 | 0.55 | The index copies the snapshot's entries: 5 ms instead of 15 |
| The packs of blocks of one checkpoint | 2.1 s | 1.0 s | Regions share all but their offers, and large lookups sort their keys |

In all, about 14% became 2%.

## The change of the feature space

All workers change at once, and every device then needs the same new fragments. Three nodes with 60,000 devices each spent 100 to 150 ms on misses in the first 0.3 s.
Late syncs are repeated at other gateways, which are as late, so this can start an overload.

| Change | Misses of the first 100 syncs in one process, in ms |
|---|--:|
| The campaigns' state and the rows without vectors outlast the space. Before, three nodes took about 400 ms in the first second, and now about 200 | 33 to 61 |
| A worker also prepares the variants, rules, promoted vectors, pages and rows in slices of 2 ms, in the 2.5 s between loading a space and its release | 19 to 22 |

A release also caused three rounds of packs within 6 s, each of about 1 s: for the re-encoding's checkpoint, for the new space, and for the checkpoint of the compaction that follows.
A partial compaction now stops at its last large blob, so the third is gone.

Changing one region at a time was rejected on paper, because a worker would serve two versions. Replaying recent requests against a copy would cover every fragment, but needs a second copy of all regions.

## Other findings

- **A re-encoding missed the release.** It runs at the lowest priority, and took 19 s of CPU time and 4.1 GiB. With 200,000 devices a core it did not finish in 130 s.
  Half of that decoded seven regional offers for each item. It now decodes six fields: 11 s and 1.2 GiB.
- **An adoption took up to 0.39 s on a busy core**, for 35 ms of CPU time, because its threads yield to the event loop. The lease leaves 0.5 s. A withdrawal's adoption now runs at the loop's priority, and a small blob needs no thread.
- **The control process** held 312 MiB of anonymous memory, much of it freed arrays in each thread's arena. With one arena it holds 157 MiB.
- **A worker's first sync of a region** read 100,000 changed items for its withdrawals, in 50 ms. It now finds the list's start first.

## Rejected

| Option | Why |
|---|---|
| Suspend the syncs that miss, and serve the others | After a revision nearly all miss, and a suspended sync costs five times as much |
| Let regions adopt a revision at different times | A worker would serve several revisions, and the lease covers one |
| Adopt less often | Prices would be later, and a removal still causes an adoption |
| Encode explored and new items in each sync | By calculation 10 µs a sync, which is more than their misses above 70,000 devices a core |

## What remains

- A change of a promoted item still costs about 80 encodings of 1.6 ms, spread over the next seconds. The first 0.3 s of a new space cost about 70 ms, mostly for blocks and the regions' steps.
- A node took 1,135 to 1,190 MiB in four runs of three nodes at 50,000 to 100,000 devices a core, once large blobs were files. It took 2,010 MiB before. Nodes on one host share their libraries' pages.
- No run on this host gave a verdict above 15,000 devices a core: its load generator lagged, and its workers had the priority of the background threads.
