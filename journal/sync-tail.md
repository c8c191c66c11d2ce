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

A worker now copies each region when it loads a space, and repeats one sync of each batch in the copy, for at most a quarter of its time. A copy shares the immutable fragments, and takes about 1 ms.
In the 2.5 s before the release, that builds about 500 fragments in 230 ms. The misses of the busiest half second at the release fell from 97 to 124 ms to about 40 (three nodes, 80,000 devices a core, one run each).
