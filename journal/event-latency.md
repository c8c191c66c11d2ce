# Event to new order, and the first tile

## Problem

The targets are a p99 of 1 ms in Python, 2.5 ms in Hermes and 10 ms in Chromium at 4x throttling, and a first tile within 100 ms.
The first benchmark had only dwells, and gave 1.5 to 2.6 ms in Python and 3.4 ms in Hermes. Adding views, hidden items, campaigns
and a sync in every 100 events raised that to 2.8 to 5.1 ms and 6.2 to 7.5 ms. A request for two tiles ranks twice if one belongs
to a campaign, and the first event after a sync scanned the neighbours of four anchors again.

Unless a section names an idle machine, its figures are from a Zen 5 virtual machine whose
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

## Long tasks in a browser

A Chromium trace at 4x named each long task. Tracing and the host's load about doubled these durations.

| Task, and its ms in that trace | Change |
|---|---|
| A fill's commit of 550 records, 104 | 64 records in each task, in one transaction. This reverses the decision above: the transaction lasts a fraction of a second, and only an install has that many records. |
| One table of a pack, 45 to 59 | One step for each column |
| Loading and verifying the stored library, 82 to 130 | One step for each block. Another tab's install takes the same path. |
| The first slice of training, 74 to 89 | It shared its task with saving the history. A timer now precedes the first slice and follows the last. |
| Growing one map to 40,000 previews, 38 to 48 | 64 maps |
| A whole install outside a session, not in the benchmark | It runs in slices whenever the page is visible. |

The benchmark had left out the listing of stored photos, which precedes an app's first tile. For 3,330 photos at 4x on the loaded host, the
keys of Cache Storage took 240 to 380 ms, those of IndexedDB 120 to 145, and 16 records of sizes 36 to 62.

**Rejected:** V8's hint to compile every function at load. The first tile took 359 ms with it and 343 without.

The benchmark changed in three ways, and the runs below apply them to both commits. It parses its input without garbage. Its stand-in for React
Native's native `btoa` allocates less. In Chromium, its timer has the priority of input, because ordinary timers wait behind queued storage results.

## Hermes, second round

An array read takes 17 ns, a call 10 to 20, `Set.has` 20, and a new typed array 100. An average event scores 256 candidates and makes an
estimated 28,000 array reads, so reads alone take 0.5 ms. One that has a new anchor and a campaign tile does about twice the work of the
median event. The stand-in for `btoa` still has 7% of the samples.

The variants ran concurrently, three times, on an otherwise idle machine. Each row includes those above it.

| Change | Median in ms | KB allocated |
|---|---|--:|
| Before | 1.93, 2.12, 1.79 | 109 |
| The benchmark's `btoa` | 1.81, 1.99, 1.67 | 82 |
| A scorer with fixed working memory and one pass over the views, and prefix codes as linked lists | 1.77, 2.07, 1.88 | 70 |
| A display's symbols joined once, and a slug without match objects | 1.77, 2.18, 1.57 | 54 |
| Items and records without temporary arrays | 1.74, 2.00, 1.56 | 50 |
| A table before the sets of excluded items | 1.69, 1.86, 1.55 | 49 |
| **Rejected:** unit vectors as properties | 1.71, 1.93, 1.59 | 50 |

Events with a garbage collection fell from 3.5% to 1.4%, but the p99 only by 7% to 9%. The wrong guess was that collections set the p99.

The second design works in idle time. After each ranking, it ranks for a dwell and for a tap on the next tile, and decodes the likely results.

| Design, run concurrently | Median | p99 | Idle work for each event |
|---|---|---|---|
| **On demand** | 1.62, 1.31, 2.18 | 2.90, 2.52, 3.70 | |
| In idle time | 1.38, 0.91, 1.67 | 2.61, 1.79, 3.29 | 5.5, 3.6, 6.0 |

It met the target in one run, but the prototype was told which tile would get the event. An app shows six tiles, so it would spend about
20 ms of battery and of the same thread to save 0.4.

## Python, second round

A profile by line was flat again: no line has 2.5% of an event. These variants ran concurrently, on two idle machines, three times on each.
Where the host delayed the virtual CPUs, all three slowed down together.

| Design | Median in ms | p99 in ms |
|---|---|---|
| **NumPy**, second machine only | 2.02, 1.56, 2.41 | 3.40, 2.93, 5.56 |
| The history's sums and the scores in C, with the same 1,600 tiles | 1.32, 1.37, 1.33; 1.34, 1.02, 1.64 | 2.32, 2.24, 2.39; 2.35, 1.90, 3.07 |
| The floor: no retrieval, scoring or selection at all | 0.82, 0.86, 0.82; 0.80, 0.60, 1.04 | 1.56, 1.47, 1.47; 1.48, 1.12, 2.01 |

Recording an event, planning campaigns and decoding two tiles thus use the whole 1.5 ms once the CPU's caches are cold. Reaching the target would
take a compiled copy of nearly the whole feed, and a compiler at installation, for the one SDK that no phone runs. That was rejected.

Keeping related items across price changes, joining events through the buffer protocol and sorting keys instead of indexes were measured
only together, on the loaded host. They took the first event after an install from 3.6 to 3.0 ms, and the median from 2.52 to 2.44.

An event during a fill took 30 to 86 ms, because NumPy releases the GIL in many calls, and the filling thread then keeps it for 5 ms. An
install is now a generator. The runner's own thread sleeps after each step, which doubles the fill's duration, and a shared event loop gets
a turn every 2 ms. Decoding the packs and the last step, with the commit, still take 30 to 35 ms each. A worker thread was not built,
because it would compete with training, whose duration must stay hidden.

The first tile had split 40,000 previews into objects, and called `np.isin` three times. In a profile of 204 ms, previews that stay in their packs
saved 52, and a binary search 26.

## Six runs after the second round

Commit c920031 ran alternately with 237bdd1 on one machine (runs 1 to 3), and with b2ea6c0 on another (runs 4 to 6), as in the three runs
above. Both had the new benchmark, except that runs 1 to 3 still used ordinary timers, and ran the prototypes beside the new commit.
Nothing else ran on the machines, but their hosts were shared. Virtual CPUs waited 15, 7, 0, 0, 0 and 4 s for the old commit, and 13, 0, 18, 0, 0 and 17 s for the new.

| Measurement, in ms | Target | c920031 | New |
|---|---|---|---|
| Chromium at 4x: event, median | | 3.8, 3.4, 2.8, 3.7, 4.3, 4.9 | 3.7, 2.1, 4.1, 5.1, 3.5, 4.3 |
| The same, p99 | 10: missed in three | 9.0, 7.8, 6.8, 9.6, 8.3, 10.5 | 8.4, 5.5, 10.2, 18.0, 8.4, 11.7 |
| First tile, median | | 221, 200, 171, 182, 202, 203 | 225, 149, 235, 207, 169, 207 |
| The same, maximum | 200: missed in five | 252, 278, 233, 270, 269, 405 | 247, 171, 389, 704, 267, 241 |
| Listing the photos, which an app adds to that | | 266, 202, 190, 209, 228, 239 | 23, 16, 24, 30, 21, 25 |
| Longest pause at the start, runs 4 to 6 | 50: missed | 55, 78, 96 | 111, 56, 55 |
| The same with ordinary timers, runs 1 to 3 | | 182, 216, 173 | 99, 68, 107 |
| Longest pause in a fill | 50: missed in two | 112, 106, 79, 123, 130, 98 | 63, 42, 55, 44, 30, 35 |
| The same, while previews load | 50: met | 73, 57, 52, 59, 42, 124 | 50, 48, 39, 47, 42, 41 |
| The same, during training | 50: missed in three | 56, 58, 55, 58, 63, 62 | 52, 45, 55, 55, 46, 43 |
| Hermes: event, median | | 1.36, 1.98, 1.26, 1.55, 1.51, 2.58 | 1.62, 1.31, 2.18, 1.42, 1.27, 2.53 |
| The same, p99 | 2: missed | 2.7, 3.4, 2.4, 3.2, 3.2, 5.7 | 2.9, 2.5, 3.7, 2.8, 2.6, 4.6 |
| Longest pause in a fill | | 46, 56, 54, 49, 40, 42 | 15, 14, 16, 13, 14, 10 |
| The same, during training in the foreground | | 200 to 201 | 40 to 42 |
| Python: event, median | | 1.90, 2.06, 1.48, 2.14, 2.12, 2.49 | 2.02, 1.56, 2.41, 2.02, 1.95, 2.66 |
| The same, p99 | 1.5: missed | 4.5, 3.8, 3.0, 4.7, 3.4, 6.2 | 3.4, 2.9, 5.6, 5.7, 3.1, 7.2 |
| The same, during a fill | | 55, 65, 44, 47, 71, 48 | 9, 7, 12, 8, 7, 9 |
| First tile, median | | 125, 112, 93, 92, 95, 109 | 78, 56, 58, 66, 59, 61 |

Fills, photos, training and Python's first tile improved by more than the noise. Events and Chromium's first tile did not. To check for a
regression, the old and the new event path also alternated by page load at 4x on the loaded host, in three runs. The medians were 5.65,
5.88 and 5.28 against 5.39, 5.20 and 4.64, and the p99 was 10.3, 10.5 and 10.0 against 11.9, 9.9 and 9.4.

Of Chromium's first tile, reading IndexedDB is 36%, verifying and indexing the library 27%, the history 10%, the photos' hashes 9% and the
first ranking 11%. The last two are its longest task in the benchmark, and `PhotoCache.open` separates them.

## Bundle

| Change | KB gzipped |
|---|--:|
| Before | 77.3 |
| Rolldown instead of esbuild | 73.7 |
| Without pako's compressor, which two calls in its module scope had kept | 69.6 |
| MessagePack from its source instead of its ES5 build | 67.9 |
| **Rejected:** no datagrams. Node programs use the same file. | 1.4 less |
| **Rejected:** short names for private methods | 0.7 less |

## New installations

The 0.5% to 0.6% of tiles missing in `workloads/new-installations.toml` are no exhausted library. In one run, all 155 short viewports
preceded the device's first response, whose three round trips last five times as long in simulated time.

## The machine's speed

Two more pairs ran side by side on an otherwise idle 32-core VM, in Chromium at 4x. The event's p99 was 11.2 and 11.7 ms on c920031, and 12.2 twice on 0045b21.
The first tile's median was 235 and 293 ms against 320 and 261. A run of 0045b21 alone on nine cores gave 16.5 and 421 ms. Hours earlier, the same VM had given 6.5 to
8.4 ms, so the target of 10 ms holds only while the machine is fast.

## Scores by upper bounds

Hermes has no JIT, so an event's time is mostly the number of operations. A prototype measured three changes there, and they were merged. The tiles are the same.

| Change | Less time for an event |
|---|--:|
| Upper bounds of the slow terms, with exact scores only for candidates that can win | 9% |
| A cache of the terms that only a tap or a view changes | 4% more |
| Moving averages of vectors that are updated instead of recomputed | 5% |

After the merge and the [surfaces](surfaces.md), runs on a busy host could not resolve that gain: 1.5 to 2.0 ms against 1.5 to 2.1 ms before.
