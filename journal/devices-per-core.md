# Devices per core

## Roofline

47,000 devices with 250 s sessions ask one core for 880 syncs, 188 handshakes and 188 uploads a second.

| Resource | Demand of one core's devices | Share of the limit |
|---|---|--:|
| CPU, at the cost of a saturated loop (85 µs a sync with TLS, 350 a handshake, 135 an upload) | 0.17 s a second | 17% |
| Network, 18 KB a slate | 127 Mbit/s | 8 cores fill 1 Gbit/s |
| Memory traffic, about five copies of a slate | 80 MB/s | under 1% |
| System calls: 3 a sync, about 12 a connection | 5,500 a second | under 1% |
| Memory, 14 KiB a connection | 660 MiB | |
| Descriptors | 47,000 | 2.5 processes of 20,000 |

On paper a core serves over 200,000. **That was wrong by a factor of almost four**: 36,000 devices a core
measured 50% busy.

## Where the rest goes

A profile at 30,000 devices a core showed 1,100 context switches for 1,200 events a second. Each event wakes a
process whose caches are cold: a handshake took 620 µs instead of 264, and the interpreter (39%) outweighed
cryptography (23%) and the kernel (18%), with no function standing out. The descriptor limit makes it worse. A
worker holds at most 18,500 devices, so it never sees more than about 500 events a second. The same code with
pooled connections and one worker a core serves 125,000 devices at the same utilization.

| Attempt | Gain by itself | Kept |
|---|---|---|
| X25519 instead of the system's P-384 | 11x on a handshake | yes |
| Keeping connections between syncs | 79% fewer handshakes | yes |
| Three workers a core under a low descriptor limit | no handshakes for devices past the first 18,500 | yes |
| Holding small upload batches for 0.6 s ([upload-batching.md](upload-batching.md)) | aggregator and etcd together near 10% of a 1-core node | yes |
| Sleeping so that reads coalesce, 5 ms and 15 ms | gateway CPU 34% to 29% and 26% of a core, on three different machines, one run | no |
| `SCHED_BATCH` for workers | 49-60% to 42-48%, alternating 5 s windows on an overloaded host | no |
| Both, at 47,000 a core on a quiet host | the generator lagged by 30 s; no result | |

Coalescing saves CPU at moderate load, where CPU is not the limit. Near saturation a queue forms by itself, so I
do not expect it to raise capacity, and it adds latency to every request. Neither gain was established well enough
to ship. The untried lever is an open-file limit that allows one worker a core; it was fixed at 20,000 on every
machine available.

### A second look at cold caches

The handler of a sync takes 16 µs in a hot loop: 6 to select the groups, 4 for the rest of the response, 2 for the token.
At 47,000 devices a core the average event took 540 µs on a slow day. So fewer instructions would gain little, and the
candidates were those that touch less memory or wake less often. Cores varied by 2x, so the variants ran **at the same
time on one core**, each as its own node with 10,000 TLS devices, and were compared by CPU time. One run each.

| Variant | Gateway, % of a core | Reference on that core | Slate p50 | Kept |
|---|--:|--:|--:|---|
| A selector of our own inside the event loop, polled at once | 20.4 | 17.6 | 4 ms | no |
| The same, polled every 10 ms | 17.2 | 18.4 | 10 ms | no |
| The same, every 20 ms | 14.9 | 17.6 | 18 ms | no |
| Python 3.13 with profile-guided optimization and OpenSSL 3.6 | 16.9 | 17.2 | | no gain |
| The heap on transparent huge pages | 16.4 | 17.2 | | yes |

A worker sees three events in 10 ms, of different kinds, so a batch shares little. 20 ms saves 15%, and spends half of
the devices' hedging margin on every step.

The same method for a handshake and one exchange in memory, with 6,000 live sessions, against 811 µs:

| Variant | µs | Kept |
|---|--:|---|
| AES-128 with SHA-256 instead of AES-256 with SHA-384 | 807 | no |
| A larger `malloc` thread cache | 818 | no |
| That, and huge pages | **733** | huge pages only |
| Python 3.13 and OpenSSL 3.6 | 858, and 38% more memory | |

Two fixed costs also went. Each idle process of a single node spent 3.5% of a core polling SQLite every 20 ms, now 100 ms.
The scan for idle connections, 1.5% of a worker's samples, runs every 10 s instead of every second.

## Virtual machines

On three 2-core cloud machines whose traffic passes through a user-space tunnel, 12,000 devices a core were 70%
busy with a p99 of 53 ms. The tunnel took about 40% of the busy time, and a refused connection cost nearly as much
as a served one. That measures the network as much as SplitRank, so the per-core figure comes from one host.

## Runs on a quiet 32-core host

Each has a feature space change and one node paused for good. Four nodes of two cores, unless stated.

| Devices a core | Busy before, after the loss | Slate p99 | Verdict |
|--:|---|--:|---|
| 36,000, TLS | 50%, 70% | 51 ms | well served |
| 47,000, TLS, 200,000 items, reached in 107 s | saturated by the ramp, 93% | 10 s | failed |
| 125,000, pooled | 47%, 61% | 4-65 ms by window, then 10 s after the loss | generator fault ([overload.md](overload.md)) |
| 125,000, pooled, generator fixed | 47%, 62% | 43 ms | within the bounds, but 8 s too short to pass |
| 150,000, pooled, reached in 42 s | 57%, 84% | none | failed: generator lag of 10 s, then a reconnection storm |
| **47,000, TLS, eight nodes of one core, reached in 212 s** | 60%, 75% | 50 ms | well served |

A 107 s ramp opens connections 3.3 times as fast as the steady state, so it is a harder test than the one intended.

## The baseline

The commit in `benchmarks/BASELINE` serves **at least 24,000 devices a core**. Its source ran under the current
`python -m benchmarks.devices_per_core --cores-per-node 1`, with TLS, 1,000,000 items, a feature space change and a node loss:

| Nodes | Devices a core | Host | Busy before, after the loss | Slate p99 | Verdict |
|--:|--:|---|---|--:|---|
| 4 | 36,000 | shared with test runs | 77%, 85% | 204 ms | failed |
| 8 | 36,000 | shared with test runs | 70%, 87% | 154 ms | failed |
| 8 | 24,000 | shared at first, then idle | 48%, 55% | 48 ms | well served; adoption p99 71 s |

That is a lower bound, from one run. The 47,000 of the later code is from an idle host, and the two commits serve slates at the
same cost, so the difference is not evidence of a gain.

## 0.2.0: the reference fleet

Half of the devices now reconnect for each request, and 30% of uploads have a connection of their own: 0.8 handshakes for each sync.
At 60,000 devices a core, cryptography is a quarter of a worker's profile, the kernel a fifth, and the interpreter 40%. So a gateway
with no Python at all would be at most twice as fast. The profile is flat, and a lone request costs several times a warm one.

Gateway CPU at 60,000 devices on one core with three workers and 100,000 items. The five variants ran at the same time on different cores
of an otherwise idle Zen 3 host, one run each:

| Variant | Share of the core | Gain by itself | Slate p50, p99 |
|---|--:|--:|--:|
| Own epoll loop and BoringSSL, one connection at a time | 83.5% | | 5, 37 ms |
| **Stages**: read all ready connections, then decrypt all, and so on | 79.3% | 1.05 | 4, 32 ms |
| **Coalescing**: a round every 12 ms | 73.6% | 1.13 | 17, 45 ms |
| **Both** | 64.7% | 1.29 together | 17, 47 ms |
| Both, and `SCHED_BATCH` | 64.9% | none | 17, 43 ms |

Coalescing had been rejected above because a batch "shares little". Stages make it share: each stage's code is fetched once for the
batch. Coalescing would throttle a few clients in a closed loop, such as a proxy's pool, so it applies only above 50% utilization
with connections from many addresses.

| Other change | Effect |
|---|---|
| `PYTHONMALLOC=malloc`, to put objects on huge pages | None: 26.2% against 26.3% of a shared core. Not kept |
| Encoding category groups in batches | Single cold misses had used each worker's whole budget of 5% after a start; the batches take about 0.6 s in all |
| One follower process for each node, with equal reads and watches merged | About 1% of a core; the store's load no longer grows with the workers |
| Adopting a stream of revisions every 6 s instead of 2; polling for a release every 250 ms instead of 50 | Not measured by themselves |
| A busy worker holds upload batches below 128 rows, also after a node loss | Not measured by itself. Sending at once had doubled the aggregator's CPU just when the survivors were busiest |

### Against release 0.1.0: the target of 3x is missed

`python -m benchmarks.devices_per_core --devices-per-core N --reconnect-fraction F [--release PYTHON]`: four 1-core nodes, etcd included,
1M items, TLS, a feature space change, and the busiest node paused 5 s later. Slate p99 covers 20 s before to 81 s after the release.
Both versions ran at the same time on separate cores, with the same generator and retry policy. One run for each load; bold is within 100 ms.

| Fleet | 0.2.0: devices a core (p99, ms) | 0.1.0: devices a core (p99, ms) |
|---|---|---|
| Reference | 24,300 (147; the host was contended), 31,200 (101), 40,000 (141) | **15,500** (67), **18,300** (57), **21,600** (60) |
| No connection kept | **13,600** (68), **16,000** (72); no higher load tried | **15,600** (56), **18,400** (67) |
| All kept | **21,400** (71), 27,500 (101) | **27,800** (79), 35,600 (174) |
| Reference, 100,000 items | **36,000** (85 and 94) | 18,000 (102) |
| None kept, 100,000 items | **29,000** (71) | **10,000** (55) |

- At 1M items, at that point, no gain in well-served devices is established, and with all connections kept 0.2.0 did worse. Gateways stall for 0.2 to 1.6 s around the
  loading of a new feature space; the cause is not identified. Batching adds about 15 ms at any load above 50%.
- Gateway CPU for each device is about 1.5 times lower on the reference fleet (after the loss: 69% of a core at 40,000, against 40% at 15,500).
- Download without TLS framing: 10.4 KiB a scrolling minute against 23.4 (target 10; 9.1 with 100,000 items).

**Wrong guess:** I tuned the steady state on 100,000 items, and expected CPU to decide the result. At 1M items the tail around the release
decides it, at under 60% gateway CPU. That stall is the next thing to profile. Suspects are the follower process, which outranks the workers
while it relays the new index, and threads that hold the interpreter lock while they adopt it. At 85,000 devices a core with all connections kept, the
re-encoding at idle priority never finished and the cluster collapsed; that host was contended too.

## The stalls at 1M items

CPU time by process for each second, beside that second's p99, showed three causes. Neither of the suspects above was the main one.

1. **Every worker encoded all its caches again**, at its start and for each feature space. A new plan or a sale discarded all its groups.
2. **Planning the libraries** after a re-encoding took 0.6 s in the control process, at nice 0. Workers at nice 10 got 27% of the core in that
   second, and its p99 was 7.8 s.
3. **The first catalog change on another node** downloads the 111 MB source through etcd, also at nice 0: 2.3 s of a whole core.
   After the loss of the node that took the changes, that is just when the survivors are busiest.

| Change | Before | After |
|---|--:|--:|
| Warming the caches before readiness, which takes 0.7 s: a worker's CPU time in its first 1,000 syncs | 800 ms | 36 ms |
| A new space takes over the cached frames and replaces only their vectors: the same after a release | 800 ms (as at a start) | 33 ms |
| Overlays from an array of each slot's revisions, instead of `np.isin` over the catalog's changes | 3.4 ms an overlay | absent from the profile |
| These together: slate p99 in the first second of load on a new cluster | 6 s at 40,000 devices a core | 169 ms at 60,000 |
| The control process's threads at nice 14: p99 while it plans | 7.8 s | at most 0.5 s, on another fleet |
| Blob downloads paced to 8 MiB/s a core, for at most 10 s: the node's core during the download | 100% | 24% to 42% |

The paced run also had 3.5 s at about 90%, whose cause I did not identify. The price of pacing is that this first change takes 12 s instead of 2.5.

**Not built: encoding once for a node, into files that its workers map.** That was the plan. But only vectors depend on the space, and they
are stored uncompressed, so a release needs almost no encoding at all. Sharing would save only the 0.7 s at a start.

The slots' revisions also give the number of changes since any cursor. So one rule, by changes, replaced the two that rounded a cursor.

## CPU time of a session

A sync of a fleet with 0.85 handshakes a sync took 515 µs on a busy Zen 5 host: interpreter 39%, BoringSSL 27%, kernel 22%, libc 7%.
So the roofline for a gateway without Python is about 290 µs, and no Python line has over 1.5% of the profile. An idle 1-core store node was 16% busy.
Variants ran at the same time on one core, where two of equal cost agreed within 0.4%.

| Change | Gain by itself | Kept |
|---|---|---|
| Shortcuts for devices without rules, cached outcome fields, fewer calls in a slate | 429 to 418 µs | yes |
| The same in `benchmarks.slates`, against the commit before experiments and campaigns | from -10% and -12% to -10%, -5% and -5% | yes |
| A larger `malloc` thread cache | 515 to 513 µs | no |
| `PYTHONMALLOC=malloc` | 418 to 411 µs; nothing in an earlier test | no |
| A watch stays open between its reads, and followers time out after 30 s | idle node 16% to 12%, in consecutive runs on a noisy host | yes |
| No bandwidth probes in gRPC | 12% to 11%, within the noise | no |
| A round every 7 ms × √(workers a core) instead of 12 ms | p50 27 ms at 35,200 devices a core before, and 18 ms at 37,000 after, on different machines | yes |

The period matters because one sync in seven first waits 40 ms for the lost node, and then for two rounds. So p99 is 60 to 70 ms even on idle survivors.

## The measurement's own faults

- The generator needed 1.5 to 2 ms a request, 42% of it in OpenSSL's handshake. BoringSSL takes 190 µs instead of 700. Its garbage collector also
  paused for 100 ms. Even so, five cores could not drive four servers: those trials failed with seconds of generator lag and gateways under 75% busy.
- `benchmarks.slates` sometimes reported a wrong answer. It compared frame counts, and a sampled group, which changes every minute, has one frame or two.
  It now compares the row count of each group score.
- The host's speed varied between rounds: a load of 46,400 took 51% of a core and passed, then 61% and failed. So one failure now disqualifies a load.
- The trials with all and with no connections kept predate paced downloads. The failure at 37,000 is one 10 s window with a p99 of 31 s at the node's
  loss, and that at 39,700 has one of 571 ms. Both fit cause 3, but those trials were not profiled.
- On the reference fleet, the pass at 48,000 had a p99 of 3.4 s before its window began, and the failure at that load one window of 31 s. In both rounds the
  virtual cores waited for their host for over 140 s in all. I did not establish that as the cause.

[The results](results-0.2.0.md#devices-per-server-core) miss the factor of 3. A session costs about 0.6 of what it did in 0.1.0, and
what remains above the roofline is spread over the whole interpreter. With all connections kept, the open-file limit also forces up to seven workers onto one core.
