# What bounds the devices' slowest events and their start

**Problem.** [With kernels](native-kernels.md), an event's p99 was 3.6 to 4.1 ms in Kotlin and 6 to 17 ms in Swift, against 1.5. The first tile and the memory missed too.

All figures are from two cores of a shared 32-core VM with a load average of 20 to 160, so the benchmark now reports CPU time as well: of the app's and the core's thread in Kotlin, and of the whole process in Swift.
CPU time leaves out waiting, but not the caches that other processes evict. One build's median varied by up to 40%.

## Events

| Cause | How it was found | Change, and its gain alone |
|---|---|---|
| Linux's libdispatch does not deliver a UDP socket's error, and rearms it in a loop. The benchmark's gateway is down, so its port is refused | One thread used 5.2 s of CPU in 600 events. `strace` showed `EPOLLERR` | A thread that polls. That thread's time fell to 0.04 s |
| Kotlin built its HTTP client, with the trusted certificates, on the core's thread | The first event took 1,323 ms on an overloaded core | The request's thread builds it, in 140 to 250 ms of CPU. That event now takes 8 ms of CPU |
| Each of an event's 55 kernel calls asked JavaScriptCore for the buffer object of every array | Kernels took 0.68 ms an event, against 0.37 in QuickJS | An array without an offset passes its own pointer. Alternating medians: 3.12, 3.10, 3.36 before, and 2.64, 2.94, 2.49 after |
| **Without a JIT, JavaScriptCore ran only full collections**, one for each 1.8 MB. They hit 2 to 3% of the events | `JSC_logGC`. With `JSC_useGC=0`, the p99 is 4.2 ms instead of 9 to 11 | None. Its public interface has no call that collects at once, so the host cannot move that work into a pause |

- **Rejected: an untouched array of 24 MB**, which raises the allocation limit. Collections fell from one in 35 to 50 events to one in 118. With a process's first events, that is still over 1%, and the p99 stayed at 13 ms.
- **Wrong guess: eight marking threads on two cores.** With one, the p99 was 12.4 ms.
- `perf` gives JavaScriptCore 58% of Swift's process, the kernel 15%, the C kernels and the host 9%, and Swift's runtime and Foundation 12%.

## Tiles computed in idle time

A prototype replaced the core's script in both hosts. After each pair of tiles it copied the feed's mutable state, ranked for each likely event, and kept each resulting state. It was told the event's tile, which is its best case.
There were 400 events, 60 ms apart: one in 11 a tap, and the rest dwells of the TypeScript benchmark's distribution. Each row is one or two runs, in ms of CPU. The idle work is elapsed time.

| Design | Lookups | Kotlin: median, p99 | Swift: median, p99 | Idle work an event | Order |
|---|--:|--:|--:|--:|---|
| The core | | 2.5, 3.9 | 3.1, 10.6 | 0 | |
| A tap and a skip | 30% | 2.8, 7.1 | 3.1 to 3.3, 14 to 17 | 4.4 to 4.7 | Equal to the core's |
| Those, and dwells rounded to four lengths | 100% | 1.0, 5.6 | 1.1 to 1.2, 1.6 to 5.1 | 11 to 23 | Differs in 44 of 600 events |

**Rejected.** The exact design misses 70% of the events, so it improves no median, and its garbage raises the p99. The rounded one changes the order, and takes at least five times the CPU for each visible tile.
Its median is also **the floor of any design: about 1 ms**, for the thread switches and the JSON of two calls with cold caches. That leaves 0.5 ms of the target for ranking, which takes 1.3 to 1.8.

## First tile and memory

- Loading the library takes about 35 ms of CPU in QuickJS, and no step has more than 8. Most of Kotlin's 200 ms is the JVM's class loading: a second start in the same process takes 57 to 68 ms. Android compiles an app ahead of time, but was not measured.
- Swift's second start is no faster. In one trace, about 40 ms preceded the script's first call, and loading the library took 68. JavaScriptCore's public interface takes only source. Collections are 10 ms of it.
- The JVM's default heap is 1/64 of the machine's memory, so garbage counted as added memory. **This is a change of the measurement, and no gain:** 77 MB by default, 44 with `-Xms8m`, and 36 without the optimizing compiler too. The driver now has both options.
- Half of Swift's memory is pages of shared libraries, which Linux counts for each process.

## After these changes

`python -m benchmarks.device_native android ios`, three runs at a load average of 53 to 64. **The 1.5 ms is missed in both hosts.**

| | Median | p99 | p99 of CPU time | First tile | Again in that process | Added MB | Of libraries |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kotlin | 2.3, 2.3, 2.1 | 6.0, 4.9, 4.9 | 3.5, 3.5, 3.1 | 206, 208, 188 | 57, 68, 62 | 36, 36, 37 | 2 |
| Swift | 2.9, 2.7, 2.8 | 6.7, 7.4, 8.2 | 8.7, 9.8, 10.9 | 155, 125, 135 | 129, 139, 133 | 45, 46, 46 | 23, 24, 24 |

## Surfaces in Hermes

Hermes has no clock of CPU time. In three runs of `benchmarks.device_typescript`'s scenario, the processes' CPU time was 103% of the elapsed time, so they hardly waited for a core. Medians in ms:

| Call | Three runs | Goal |
|---|--:|---|
| An event and two tiles | 1.85, 1.89, 1.88 | Its p99 is 4.2, 3.7, 3.9 |
| Opening a surface | 0.7 to 1.4 | Twice an event: met |
| Two tiles of a category, department, or brand and price | 2.1 to 2.3 | Met |
| Ten similar tiles | 3.3, 3.4, 3.3 | Met |
| Two tiles of a price range | 3.7, 3.9, 3.9 | **Missed**: 2.0 to 2.1 events |
| Ten complementary tiles | 3.9, 4.2, 3.9 | **Missed**: 2.1 to 2.2 events |
| Ranking 500 items of the library | 6.9, 7.6, 7.3 | 5 ms: **missed** |
| Ranking 500 items that it lacks | 10.7, 12.0, 11.4 | **Missed** |

## Throttled Chromium

Two runs at a load average of 17 to 36 gave medians of 4.1 and 4.8 ms, and a p99 of 10.8 and 12.6. The median is four times an [event with cold caches](event-latency.md), and the p99 was 2.6 times the median in both.
So 10 ms needs an unthrottled median below 1 ms, which this machine gives [only at times](event-latency.md#the-machines-speed). A browser cannot run the kernels, and the profile of the rest is flat.

One more run, at a load average of 135, timed a fixed loop of arithmetic after each event. Its p99 was 4.6 times its median, and the event's 5.4 times. On a busy machine, the tail is therefore mostly the machine's.
Only 5 of the 20 slowest events were among a page's first 20, so the JIT compiler no longer sets the p99. That control did not run on an idle machine.
