# Compiled loops in the native hosts

**Problem.** In QuickJS and JavaScriptCore without a JIT, an event's p99 was [5.7 and 8.1 ms](native-hosts.md#first-figures), against a target of 1.5 ms.
A sampling profile of QuickJS gave scoring and selection 38%, retrieval and campaigns 21%, decoding tiles 23%, the JSON for the host 6%, and recording the event 4%.

## Options

| Option | Assessment |
|---|---|
| The event path rewritten in C | Not built. Browsers and Hermes still need the TypeScript, so ranking, campaigns and exclusions would exist in three languages |
| Tiles computed in idle time | [Built later, and rejected](native-tails.md#tiles-computed-in-idle-time). A dwell's strength is continuous, so only taps and skips have exact lookups, and they are under a third of the benchmark's events. In Hermes, a prototype that was told the event's tile [saved 0.4 ms for 4 to 6 ms of idle work](event-latency.md) |
| Kernels that call back for each row's filter | Not built. About 500 calls an event would cross JavaScriptCore's C API |
| **The TypeScript's own loops, translated to C when the host is built** | Chosen. The logic exists once, and the results are equal to the last bit |

A statement with the label `compiled` becomes a C function. The translation runs on the bundle, where all names are unique and types are gone. It needs no types: every number is a double,
and each array carries its element type. Calls are inlined, and outer variables become operands. So the source kept its classes, and other engines ignore the label.

What had to change was data that C cannot read: the row filter's closure and `Set`s, the history's objects, the `Map`s of related items, and the displays' linked prefix codes.
The hash tables have a random multiplier, because the server chooses their keys, and collisions would make a ranking's time depend on behaviour.

## Steps

QuickJS ran the recorded scenario of `benchmarks.device_typescript` with the hosts' JSON: 23,296 slots, previews and four campaigns, and 1,000 events without pauses.
The figures are the thread's CPU time on a host with a load average of 60 to 80, where one build's median varied by 30%. The 2,000 tiles were the same, except where the first ones raced the loading of previews.

| Step | Median, p99 (ms) |
|---|--:|
| The interpreter alone | 1.8 to 2.3, 3.9 to 4.6 |
| With kernels | 1.0, 2.2 |
| And previews that stay in their packs until `readPicture` | 0.8 to 1.0, 2.1 to 2.4 |
| The last, after a pause of 16 ms before each event | 2.1, 3.5 |
| The interpreter, with those pauses | 3.2, 5.5 |

- **Wrong guess: that a kernel's call is nearly free.** Copying plain arrays through the iterator protocol took 11% of an event. The long ones are now typed, and the rest take 2%.
- **Open addressing for the related items cost Hermes 150 µs an event**, with its three calls for each of up to 600 entries. Chaining in one loop costs about 30.
- Compiling the stored records' checksums took the core's time to the first tile from 122 and 126 ms to 66 and 76. Hashing the photos' URLs is now the largest part, and a kernel cannot read strings.
- **Hermes is about 10% slower than before**, mostly in the row filter, which reads properties instead of a closure's variables. It cannot use the kernels.

## In the hosts

`python -m benchmarks.device_native`, now with four campaigns, ran alternately with and without kernels on an idle VM. Each event follows a pause of 16 ms. **The target of 1.5 ms is still missed.**

| Host | Median (ms) | p99 (ms) | First tile (ms) |
|---|--:|--:|--:|
| Kotlin, before | 3.8, 3.4, 2.9 | 7.4, 5.3, 4.7 | 261, 280, 200 |
| Kotlin, with kernels | 2.6, 2.6, 2.6 | 3.6, 3.8, 4.1 | 212, 220, 198 |
| Swift, with `usesKernels` cleared | 4.1, 3.4 | 13.1, 10.9 | 202, 184 |
| Swift, with kernels | 2.9, 2.6 | 8.9, 6.1 | 124, 142 |
| The same, in three earlier runs | 3.6, 3.7, 3.5 | 14.6, 16.6, 9.0 | 152, 160, 142 |

The causes of Swift's p99 were [found later](native-tails.md). Inside the core, an instrumented run had a p99 of 3.8 ms for the tiles and 0.8 ms for the event, against 8.5 ms in all.

## What bounds it

The profile is now flat: no function has 7%. After a pause, an event takes 2.4 times as long, so cache misses in the interpreter's remaining work dominate.
In the hosts, the two thread switches and their own JSON added 0.75 ms (Kotlin) and 0.9 ms (Swift) on that busy machine.
