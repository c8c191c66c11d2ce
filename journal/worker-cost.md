# A worker's mean cost after a release

**Problem.** At 200,000 devices a core, a survivor of four nodes serves 267,000 devices: 5,300 syncs, 1,070 uploads and 440 TLS handshakes a second.
By [a linear fit](capacity-with-compiled-transport.md#what-limits-it-now), its worker then takes 80% of a core. The aim was 50%, or 94 µs a sync.

**Result.** The worker takes 8% less, and the answer kernels 29% less. **The aim is missed.** The same load ran against restarted workers with and without all changes, in turn, for 20 s each:

| Points | Before | After |
|---|--:|--:|
| The worker | 78.9, 79.3, 85.9 | 72.9, 72.5 |
| Its answer kernels | 20.7, 21.3, 22.3 | 14.8, 14.9 |
| Its handshakes, which did not change | 8.1, 8.1, 8.6 | 8.6, 8.5 |

A third run after the changes took 48.7, but served only two thirds of the load, for a reason that was not found.
In `benchmarks.uploads --rate 9000`, with everything on three cores and the data in memory, gateways took 52 and 59 µs an upload before, and 40 after, in one run. That is 10,700 and 9,000 uploads a CPU second against 12,700. Flower was not run again.

## Method

One node of `benchmarks.fleet local capacity --nodes 1 --devices 267000` ran for up to 35 minutes after its release, with the reference shop and 1M items. It had one core of an AMD EPYC VM
without hardware counters, whose load average was 35 to 115. Equal code varied by a fifth between minutes. So, where possible, both forms of a change were in one worker, and alternated every 50 to 160 ms.
Stages were timed by wrappers, and functions by `perf` with a map of the kernels' symbols, also in a build without inlining. A **point** is 1% of the core.

## The profile and the roofline

| Part, at first | Points | Each | Estimated bound, with this design and machine |
|---|--:|--:|--:|
| Connections, without their answers | 26 | 600 µs | 15: BoringSSL takes 220 µs, and Linux 130 in warm rounds |
| The answer kernels | 20 | 33 µs a job | 6: the warm time of 8 µs, and 40 overlapped misses |
| Sending datagrams | 9 | 16 µs a sync | 8. Over half is loopback's delivery to the generator |
| Receiving, decrypting and encrypting them | 8 | 14 µs a sync | 5, with OpenSSL 3.0 |
| Uploads in the interpreter | 4 | 35 µs | 1 |
| Rounds, fragments and the store in the interpreter | 7 | | 2 |
| **All** | **74** | 140 µs a sync | **37** |

The interpreter had 25% of the samples, Linux 24%, the kernels 23%, BoringSSL 11%, the C library 7% and OpenSSL 6%. X25519 alone took 78 µs a handshake.

| A random read in 256 MiB, with cold caches, in ns | Dependent | Prefetched 64 at a time |
|---|--:|--:|
| Pages of 4 KiB, like the catalog's blobs | 520 | 70 |
| Huge pages | 340 | 36 |

**Which requests open connections.** Of 423 a second, 334 began with a sync of a device without UDP, 70 with an upload, 11 with a pack, and 9 asked for tickets.
So the gateway has no avoidable ones left: 95% are the fleet's devices without UDP, and by calculation three quarters of those are the ones that reconnect for every request. Packs took 1.2 points.

## Each change alone

| Change | Method | Gain |
|---|---|--:|
| Display names are decoded by the canonical code's limits, instead of a table of 256 KiB | The function's share of two profiles | From 3.5% of the worker to 0.6% |
| A batch [prefetches](../src/splitrank/candidates/prefetching.py) its orders and related items in a pipeline | Alternating | 1.3 points of the kernels' 17.3 |
| Keys are indexed by bitmaps, and revoked devices filtered by one | Shares of two profiles | From 4.6% of the worker to 3.3% |
| A batch of uploads is finished without a future for each | Wrappers and shares, before and after | About 1 point |
| Parts are encrypted from the answer, without a copy | Alternating | 0.3 points of that stage's 4.5 |
| Constant columns and dense keys are not read | Not measured alone | |

**The table of codes** looked harmless, because few codes are frequent. But a code of 6 bits fills 1,024 entries, and the bits after it select one at random. That one load was the worker's hottest instruction.

**Prefetching** first gained only 0.8 points, and the samples moved to the prefetch instructions. One that misses the TLB holds up retirement, so it overlaps only with those in the same few hundred instructions.
Now the stages collect addresses, and one loop issues them. That also explains why [an earlier attempt](item-groups-from-segments.md) failed.

## Tried and not kept

**Longer rounds** gain most, because each round reloads its code and the structures that syncs share. Rounds of datagrams of 12 ms instead of 6 (`_PERIOD_FACTOR = 4`) gained 2.1 ± 1.6, 7.6 ± 1.3 and 7.0 ± 1.2 points.
Rounds of 24 ms on both transports gained 13, so the fixed cost is about 17, as the fit's intercept says.

But in `site-loss` with four nodes and 50,000 devices, 12 ms raised the p99 from 76 to 89 ms, and the median from 6.3 to 9.1, in one run each. The limit is 100.
A saturated worker also lengthens its rounds by itself, so the saving is idle time, and by calculation no higher peak rate. A switch at a utilization of 0.7 was built and removed, because the loss of a node would turn it on.

| Option | Result |
|---|---|
| Rounds of connections of 12 ms | 4 points alone, but 0.5 beside equally long rounds of datagrams. A new connection waits for two |
| Huge pages for the interpreter's and the threads' arenas | Alternating by `MADV_COLLAPSE` and splitting: within 2% of the kernels' and the interpreter's time |
| Huge pages for the blobs | Linux refuses them for shared memory by default |
| Bisecting revisions from their end | No change. The first cache line is the cost |
| Also prefetching the plan's index and the prices' `is_set` | 0.0 and 0.6 points in two runs |
| Prefetching the ring of responses | 0.2 points |
| Calling OpenSSL's provider without EVP | 130 ns less a message in a C loop, or about 0.8 points. Not built, for its indirect calls |
| Receipts in kernels | Not built. Both digests take 2.5 µs in the interpreter, and a kernel would repeat their format |

## What bounds it

- **Connections**, mostly of 5% of the devices, take a third of the worker. The same exchange over plain TCP would save BoringSSL's part, but needs a new transport in each native host.
- **The interpreter's profile is flat.** Apart from calls into libraries, no function has 2% of the samples. This CPython was built without profile-guided optimization; another build was not tried.
- **Loopback** charges the generator's side of each packet to the worker. A NIC has other costs.

The download was not changed: `benchmarks.download_bytes` gives 7.51 KiB a minute, and **18.85** for a daily visitor, whose target is 18. Packs of details are 3.98 of that, offers 3.44 and fills 3.34.

## 0.5.1: toward 300,000 devices a core

**Problem.** A worker took about 110 µs a sync, and the aim was 70. **Result: it takes about 5% less than that of 0.5.0, so the aim is missed again.**

### Method

The host's load average was 50 to 110, with up to 34% steal, and a sync took 160 to 235 µs from one minute to the next. Workers that got all traffic in turns of 2 s differed by a quarter with equal code.

So two workers of one node ran different sources **at once, on one core**. A `SO_ATTACH_REUSEPORT_CBPF` program gave each packet and connection to one at random.
The load was `steady --devices 200000`, and periods were three times as long, so a round had the content of one at 300,000 devices. Without UDP it was 44,000 devices, like 66,000.
Equal code then differed by up to 2% in 10 s. `perf` compared the libraries' samples for 20 to 30 s, usually once for each change. This method triples the weight of following the catalog, and has no refill.

| Share of the samples before the changes, in % | Reference fleet | Without UDP |
|---|--:|--:|
| The interpreter, with uvloop, NumPy and ctypes | 34 | 40 |
| Linux | 22 | 20 |
| Kernels | 16 | 6 |
| BoringSSL | 13 | 24 |
| The C library, mostly `memmove` and `malloc` | 7 | 7 |
| OpenSSL and zlib | 7 | 1 |

By a sampling timer, rounds of connections take 42 to 53% of the main thread in the reference fleet, uploads about 5%, and missing fragments 2 to 4%.

### Each change alone

| Change | Gain |
|---|--:|
| Entry points are [built-in functions](../src/splitrank/compilation/wrappers.py), instead of calls through ctypes | 3.7% of the worker. Windows of 15 s gave 0.3, 2.3 and 6.3% |
| Spans are stored without NumPy, the latency histogram is buffered, an upload over HTTPS needs no task, and a pack's name is parsed once | About 1%, within the noise |
| A fill's revision is found without reading the plan | From 320 to 160 µs for each batch with a new installation: 0.2% |
| One buffer holds the requests of connections, with three smaller savings in their rounds | 1 to 2% without UDP. Not measured with it |

With the first two, main took 4.1 and 4.5% less than 0.5.0's worker beside it, by its clock and by samples. Without UDP, the first three saved 2.5 to 4.5%.

**The bug fixes since 0.5.0 cost nothing measurable.** That difference equals the two changes' own gain. Both calls of `decode_continuation` together have 0.1% of the samples, so the second stays.

### Tried and not kept

| Option | Result |
|---|---|
| Kernels without vectorization and unrolling | 14% less code, and 6% more samples in it |
| Huge pages for the blobs. `MADV_COLLAPSE` works on an aligned mapping, although `shmem_enabled` is `never` | 5% of the kernels, so 0.8% of the worker, for 0.9 s more at a start |
| Also collapsing the heap and all anonymous memory | 0 to 2% of the worker in all |
| glibc's `tcache_count=512`, and no trimming | 0.8% in `malloc`, and nothing in all |
| Keeping the doubled period of connections at high rates | The short period cost only 0 to 2% |
| Encoding the earlier withdrawals in a kernel | From 180 to 150 µs a miss, of which there were 4 to 29 a second |
| Receipts in kernels | Not built. The whole loop has 1.5%, and OpenSSL's BLAKE2s would remain |

**Wrong guess: resumed sessions.** With a P-256 certificate a gateway issues no ticket, so there is none to write or to open.
A connection that is used once takes ten system calls: `accept4`, Python's `getsockname`, a check for a closed peer, three reads, two writes, `epoll_ctl` and `close`.
Only the second and the third are avoidable, and the check has 0.3%.

### What is left

No remaining part that this design can avoid has over 2% of the worker.

| Part | Share | What it would take |
|---|--:|---|
| The first flight of a handshake, mostly X25519 and the signature | 12 to 14%; 22% without UDP | Another transport |
| `sendmmsg`, and TCP's writes and `close` | 15% | Fewer packets. Loopback also charges their delivery |
| The answer kernels | 15 to 17% | Their hottest load has 1.3%, and the next ones under 0.5% each |
| OpenSSL 3.0's lookups of parameters | 1.7% | Calling its provider directly, for about half |
| zlib's CRC-32 | 1.4% | Carry-less multiplication, for each architecture |
| A new timer for each round | 1%; 3% without UDP | A periodic `timerfd` |
