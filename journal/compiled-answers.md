# Answering syncs in kernels

**Problem.** Decoding, tokens and the assembly of answers took about 255 of a worker's 630 µs for each sync, in the interpreter. Sharing more bytes
between answers had gained only 1.05 to 1.2 times. A first compiled data plane was fast, but it repeated the interpreter's logic, and gave up whenever an experiment,
a campaign, a revocation or a region existed. [docs/contributor/answers.md](../docs/contributor/answers.md) describes what replaced both.

## Design

The line between the interpreter and the kernels follows how many devices share a result. What depends on one request's integers is a kernel.
What needs an encoder, and is shared, is a fragment.

| Question | Option | Result |
|---|---|---|
| Where fragments live | Copies in an arena of 128 MiB, as in the first data plane | Rejected: everything is stored twice, and a full arena is emptied at once |
| | **Spans that point to the interpreter's own objects** | One copy, eviction by age, and records with named fields as fragments |
| How a kernel reports a miss | A status that every caller passes up | Rejected on paper: about 25 call sites, five calls deep |
| | **An exception, and the job starts again** | 3 µs a miss. A job may then have no side effect, so early requests and counts are charged at its end |
| What is built for a new revision | Every fragment, before the snapshot is used | Rejected on paper: overlays and promoted items depend on cursors that are unknown until they arrive |
| | **The records; fragments at their first use** | A snapshot is one record, and an idle region costs nothing |
| The outcome of a receipt | A fragment for each log position | Rejected on paper: positions are almost never shared |
| | **A fragment for each page of 256 versions** | The kernel bisects it |
| Limits when the table is full | Evict a device, as the first data plane did | A flood of devices would reset others' limits |
| | **Grow before each batch** | Memory is one window's devices, as it was with dictionaries |
| Who words a refusal | **The interpreter, from a status** | For a malformed request it runs the SDK's decoder, which names the cause |

## Wrong guesses

- **A position in the details fits an integer.** It was a revision shifted by 18 bits, but revisions use all 53 bits after a restore. It is now a pair, and tests run at revisions above 2**52.
- **Constants can be compiled in.** The convergence test shrinks the boundaries of packs, which a kernel had as a constant, so the test lost its coverage, and said so.
  The boundaries and the rounding precisions are now fields of records.
- **Once assembly is compiled, misses are negligible.** In the first profile under the reference shop they took twice as long as the kernels: 21% of the worker's samples against 10%.

| Miss | Share of the worker | Change |
|---|--:|---|
| Promoted items, encoded for each region, campaign set and rounded cursor | 7% | The key is now the number of their changes that the device has, and their revisions are read once |
| Category groups, for each region | 3% | Regions with one plan share the table |
| Overlays of offers | 2%, and 6% in their thread | Unchanged |

## Checks

The interpreted answer was kept outside the tree as an oracle, and both answered every sync of the library, slate, campaign and device tests, and 46 random histories with
experiments, campaigns, overload, limits from 300 bytes, and random cursors. About 14,000 responses were equal byte for byte, apart from two intended changes, which the oracle was given too:
a continuation omits its trailing zeros, and the groups of new and explored items are sampled again for each revision, by their turn alone.
One percent differed at first in one test, which draws the encoding budget's state at random for each side.

The tests that remain compare the decoder, tokens, receipts, continuations and cohorts with the SDK's code, and the machine code with the interpreted kernels.

## Roofline

`python -m benchmarks.answers --items 30000`, on a busy AMD EPYC VM: responses of 1.1 KB, 8 orders, 3 experiments and 2 campaigns, with the misses of a new revision for 4,000 syncs.
The second and third rows are differences between runs.

| Part | µs a sync | Its floor |
|---|--:|---|
| Decoding, the token, the revocation and the limit | 0.9 | AES-GCM of 80 bytes and three cache misses: about 0.5 |
| The rest of an answer without orders, with its misses and its copy into `bytes` | 3.6 | CRC-32 at the measured 4 GB/s, two copies and about 15 lookups: about 1 |
| The orders, and up to three groups of related items | 3.3 | About 30 cache lines for each group: [item-groups-from-segments.md](item-groups-from-segments.md) |
| **A batch of 96** | **7.8** (6.7 to 10.6) | About 4 |
| A batch of 8 | 9.0 (8.3 to 14.6) | |
| A batch of 1 | 26 (24.5 to 27.5) | The interpreter takes 18 µs for each batch |

So the kernels are within a factor of about two of their floor, and the interpreter's share of a batch matters as much. That goes when the transports call `process_jobs` themselves.

## In a whole worker

`python -m benchmarks.fleet local steady --nodes 1 --items 100000 --devices 30000`, with the reference shop and 565 syncs a second. The releases before and after
ran at the same time, and exchanged their cores after each run. Cells are the worker's percentage of a core, in the two parts of a run.

| The host | Interpreted | Compiled | p99 in ms, interpreted and compiled |
|---|--:|--:|--:|
| Oversubscribed 5 times | 42, 40 | 44, 37 | 140 and 150 |
| Oversubscribed 5 times | 39, 38 | 24, 26 | 150 and 220 |
| Busy | 34, 33 | 36, 31 | 16 and 24 |
| Busy | 29, 31 | 28, 29 | 13 and 38 |

**At this load, the runs show no reliable gain, and the compiled worker's p99 was higher in all four.** Its cause was not found. The node took 60 to 100 MiB more.
No run had a wrong answer. The first two missed the latency targets, and three of their four sides also the tile target, while the benchmark's own devices lagged.

In a profile of the second pair, `answer_batch` had 23% of 4,731 samples, against 32% of 6,611: half as many. Of those 23 points, misses took 10, the kernels with their calls 6,
and the interpreter's work for each batch the rest. Misses and batches cost about the same at any load, so 565 syncs a second spread them over too few.
A worker also starts to coalesce its rounds only at 30% of a core, which may hide a gain near that figure. Neither explanation has been tested: a run at 80,000 devices was
abandoned, because the host gave each worker a quarter of a core. The gain in capacity is therefore not measured here.
