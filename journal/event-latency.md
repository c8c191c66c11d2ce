# Event to new order, and the first tile

## Problem

The targets are a p99 of 1 ms in Python, 2.5 ms in Hermes and 10 ms in Chromium at 4x throttling, and a first tile within 100 ms.
The first benchmark had only dwells, and gave 1.5 to 2.6 ms in Python and 3.4 ms in Hermes. Adding views, hidden items, campaigns
and a sync in every 100 events raised that to 2.8 to 5.1 ms and 6.2 to 7.5 ms. A request for two tiles ranks twice if one belongs
to a campaign, and the first event after a sync scanned the neighbours of four anchors again.

Except for the [three runs on an idle machine](#three-runs-on-an-idle-machine), all figures are from a Zen 5 virtual machine whose
other cores were overloaded. One build's median varied by a factor of 1.5 to 2
between runs. Gains in µs are therefore from profiles with a timer around each function or line, which adds about 40%.
That work missed every p99 target on this machine.

## Roofline

| | Python | Hermes |
|---|---|---|
| Arithmetic of one ranking | Under 1 MFLOP. BLAS has 2% of the samples in `perf`. | |
| Unit costs, in a hot loop | 0.35 µs a NumPy call | 7 to 12 ns an array read, 4 to 8 a property read, 30 to 50 `Set.has`, 60 an append |
| Floor, estimated from operation counts | About 330 calls: 0.12 ms | 0.3 to 0.5 ms |
| Measured, one ranking | 0.7 to 0.8 ms | 1.1 to 1.5 ms |

The wrong guess was that fewer NumPy calls would halve the time. Within an event, a call takes 2 to 5 µs, and `perf` is flat: the
interpreter loop has 13%, and no other symbol 4%. Cache misses are the likely cause, but this machine has no hardware counters.
An event of 0.8 ms takes 2.0 ms after a sleep of 16 ms, 2.2 ms after reading 80 MB, and 2.5 ms after an install, without a page
fault. Installs precede 1% of the events, so they set the p99. An app's events all follow a pause, so the benchmark now reports
that case too. Reaching 1 ms there would take compiled code.

## Python

| Change | Its own gain |
|---|---|
| Events summed into tables, features as one matrix product of terms, items unpacked once for features and network | None in its first run. With the three changes below, 15% of the median without campaigns, when old and new shared a core. |
| The rankings of a call share the history's sums, and a campaign's rows skip retrieval | An event with a campaign tile: 1.74 to 1.14 ms |
| The planner reads only the rows of campaigns that are due; rows are found at install | 128 to 49 µs with 4 campaigns |
| Scans outlast price changes | Not resolved on the default library. It applies only if the sync changed no item and no popularity. |

All 4,000 tiles of a recorded scenario stayed the same through these changes. Together they take the p99 from 4.6 to 5.1 ms down to
2.5 to 3.2 ms. Without campaigns and with the linear model, separate runs show no gain: 2.1 ms before, and 2.1 to 2.6 ms after.

Not built: scoring both rankings of a call in one pass, for an estimated 15% of such calls. A dummy ranking at the end of an
install would warm the caches only for a benchmark, whose next event follows at once.

## TypeScript

| Change | µs for each event in Hermes |
|---|---|
| One loop over the candidates, with both dot products packed into one double, and sums shared by a call's rankings | 1,815 to 1,040 |
| The network's units as a linked list of objects, and quickselect in place | 697 to 456 |
| A bit for each campaign in each row, instead of a `Set` of buried rows for each ranking | 383 to 78 |
| Neighbours in buckets that are sorted when they are read | 183 to 112 |
| Neighbours outlast price changes | The first event after a sync: from 2.1 to 1.3 times the median |
| **Rejected:** caching by row the terms that only a view changes, and each event's network outputs | 10% in the profile, and nothing without the timers |
| **Rejected:** joining a display's symbols once | 3 of the 67 KB that an event allocates |
| **Rejected:** 30-bit image hashes, which V8 stores unboxed | 4% of Chromium's samples, and nothing in its median |

Scoring and training now have separate code for the features, which costs 2.5 KB of the gzipped bundle. A test compares them on
random libraries. Garbage collection adds about 1 ms to 2.5% of the events in Hermes.

Chromium's median of 1.3 ms is as long as the interpreter's, probably because each event waits for a frame and starts with cold caches.
Its p99 consists mostly of a page's first events, before the JIT compiler has run. The earlier benchmark kept one page for all sessions.

## First tile

| Change | Hermes, 36,352 items | Chromium at 4x |
|---|---|---|
| Hashing image URLs without encoding them, and their common prefix once | 44 to 17 ms | 50 to 8 ms |
| A direct-mapped table to find repeated items | About 8 ms less | 36 to 9 ms |
| Storing the four sort orders | About 80 to 45 ms in all | Removes a step of 45 ms |

The first two rows' earlier Chromium figures are from a busier minute. The stored orders take 8 bytes an item, and an install that changes
an item or a popularity rewrites them: 320 KB for 40,000 items.

Throttled Chromium cannot reach 100 ms while it reads the library first. A page that does nothing but read 2.9 MB from IndexedDB
takes 81 ms with 715 records, and 50 ms with one. Ranking the first tiles from the slate and four blocks was estimated at 100 ms, and
not built: a web shop starts the SDK at every return from a product page, where the rest of the library matters most.

## With previews and packs

The targets became a p99 of 1.5 ms in Python, 2 ms in Hermes and 10 ms in Chromium at 4x, where no task may exceed 50 ms and the
first tile 200 ms. The host's load was 55 to 100 on 32 cores, so the figures below are the main thread's CPU time in a Chromium
trace, without throttling, with builds alternating by page load. They compare builds, and are no latencies. The device held 23,296
items and 40,000 previews. A session has 200 events, which start 500 ms after an install; each build ran four to six sessions.

| Change | Its own gain, in ms of CPU |
|---|---|
| Whether a row has a picture is cached by row, and retrieval clears only the scratch entries that it wrote | Median 1.12 to 1.07, p99 2.49 to 2.39. The profile had promised 12%. |
| 24 invented events in idle time | First event 3.2 to 1.5, p99 2.39 to 1.71. Before, 17 of the 20 slowest events were among a page's first 20. |
| **Rejected:** 150 invented events | p99 1.82 |
| IndexedDB is read 32 records at a time, with previews indexed in slices | Longest task while previews load: 24 to 12. The slices alone gained nothing, because one `getAll` deserialized 16 MB. |
| Previews are read 8 packs at a time, one read after another | 11 to 5. Concurrent results had also run back to back, ahead of timers. Reading the library so delayed the first tile. |
| The stored library is indexed in slices, separated by `scheduler.yield` | Longest task of the start: 25 to 15. The first tile costs 53 before and 56 after, which is within the noise. |
| [Training in ten pauses](typescript-side-channels.md) | Longest task: 200 to 41 |

**Not built:** writing a pack's records in several tasks. That commit belongs to the longest task of a fill, 16 to 21 ms, but a tab
that is frozen in the middle would hold the transaction and block every other tab. One table of a pack is also still one step, and a tab still adopts another's install in one task.

Python takes 2.4 ms of CPU after a pause and 1.0 to 1.5 ms without one. Its profile is flat: 890 calls, of which the history's sums
have 24%, the two tiles' fields 18%, retrieval 14% and scoring 11%. Nothing was changed, since removing any of them would not reach the target.

## Three runs on an idle machine

Release 0.2.0 (8a5399e) and 237580b ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores
(CPU family 25, older than Zen 5), Python 3.11.7 and Chromium 156. Each run started these commands concurrently, with `OMP_NUM_THREADS=1`:

    taskset -c 2-5 python -m benchmarks.device
    taskset -c 8-11 python -m benchmarks.device_typescript --engine hermes
    taskset -c 16-23 python -m benchmarks.device_typescript --engine chromium-4x

Each cell has the three runs in order, in ms. A pause is the longest gap between two timers, which is an upper bound on the longest task.

| Measurement | Target | 0.2.0 | 237580b |
|---|---|---|---|
| Chromium at 4x: event to new order, median | | 3.62, 3.95, 4.08 | 4.06, 3.92, 2.91 |
| The same, p99 | 10: met | 12.09, 10.14, 12.02 | 8.27, 8.35, 6.51 |
| Chromium at 4x: first tile, median of 10 | 200: met | 238, 240, 249 | 191, 177, 165 |
| The same, maximum | 200: missed in two runs | 361, 276, 329 | 217, 206, 189 |
| Chromium at 4x: maximum pause while the library fills | 50: missed | 49.6, 44.3, 42.2 | 104.2, 97.6, 117.3 |
| The same, while previews load | 50: missed in one run | No previews | 86.4, 43.0, 31.7 |
| The same, while an overlay is installed | 50: met | 33.2, 30.6, 34.1 | 27.5, 41.0, 34.6 |
| The same, during training | 50: missed | Not measured | 67.4, 54.2, 70.4 |
| Hermes: event to new order, median | | 1.45, 1.69, 1.37 | 1.67, 1.54, 1.44 |
| The same, p99 | 2: missed | 4.18, 3.42, 2.75 | 3.43, 2.92, 2.83 |
| Hermes: first tile, median of 10 | | 47.5, 52.5, 47.0 | 58.0, 55.0, 54.5 |
| Hermes: maximum pause while the library fills | | 12, 10, 11 | 51, 48, 36 |
| The same, during training | | Not measured | 200, 201, 201 |
| Python: event to new order after a sleep of 16 ms, median | | 2.63, 2.22, 2.13 | 1.96, 1.98, 1.77 |
| The same, p99 | 1.5: missed | 5.64, 4.68, 3.59 | 3.25, 3.38, 3.13 |
| Python: event to new order without a sleep, p99 | | 2.52, 2.29, 2.34 | Not measured |
| Python: first tile, median of 9 | | 57, 44, 46 | 94, 94, 91 |
| Python: longest install while the library fills | | 138, 94, 83 | 579, 555, 657 |

Each commit ran its own benchmark, so the columns compare the two default configurations, and not two implementations on one input:

| | 0.2.0 | 237580b |
|---|---|---|
| Library | 36,608 slots, filled in 26 syncs | 23,296 slots, filled through packs in 2 syncs |
| Previews | None | 40,000 of 380 bytes |
| Model | With the attention network | Without it |
| Python events in a run | 12,000 without a sleep; 200 after a sleep, with no sync between them | 3,000 after a sleep, with a sync in every 100 |
| TypeScript events in a run | 2,000 | 2,000, in sessions that wait for the previews and end with training |

Chromium waits for a frame before each event, and Hermes does not wait. The p99 ranges in Hermes overlap, so they show no gain.
The fill's longest step became slower in all three engines, and so did the first tile in Python and Hermes.

## Bundle

Nothing cheap was found. Of 166 KB minified, pako has 28, MessagePack 22, SHA-3 11 and pbf 9, and no module of the SDK more than 6.

## New installations

The 0.5% to 0.6% of tiles missing in `workloads/new-installations.toml` are no exhausted library. In one run, all 155 short viewports
preceded the device's first response, whose three round trips last five times as long in simulated time.
