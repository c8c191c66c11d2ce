# The CPU time of a node, and devices per core on one host

## Problem

The target was five times the well-served devices per core of release 0.2.0. On one host no load had passed: at 100,000 devices a core, four
1-core nodes were 92% busy before the release, and then collapsed. Nobody had profiled a whole node under the reference fleet.

Unless stated otherwise, the figures are single runs on four cores of a 32-core AMD EPYC VM whose other cores were busy. Equal code varied there by a
factor of 1.7. Small changes were therefore compared by a **replay**: several variants of a worker answered the same datagrams at the same time
on one core. Differences under 3% are noise.

## The measurement's own faults

| Fault | Effect |
|---|---|
| The local harness prepared every fleet as for 0.2.0 | No compact syncs and no packs, and a third of the sessions had no ticket. HTTPS was 54% of the profile. **The collapse, and every earlier one-host figure of 0.3.0, came from that workload** |
| Each generator process had one source address | Gateways of both releases batch connections only from 16 addresses on, so they never did |
| The release was timed by the command's exit | At a low priority that came 20 s after the publication, so the window missed the release itself |
| Devices kept the round trips of the warm-up, and those without a stored list all took the same gateway | The warm-up opens every connection within a minute. Its round trips later delayed the retry after a node's loss. Without UDP, at 24,000 devices a core, the p99 was 250 ms instead of 110. Two first corrections failed, because they copied smoothed estimates that still held the cold start |

One fault remains, and makes the fleet harder than its definition. The preparation applies a day of changes in seconds, so the planner replaces that
day's items only afterwards. Every returning device then downloads 8 KB of details, where about 2 KB would be due.

## Where the time went

At first, in percent of a store node's core at 90,000 devices a core: worker 67, etcd 18, control 5, aggregator 4.5, supervisor 3 and follower 1.5.

**The store.** etcd committed 81 Raft entries a second. Of those, 49 were the empty writes that [precede a read](recovery.md#stale-reads) on etcd 3.4,
and 22 were appends, where the schedule intended 7. An aggregator waited 15 ms for the gateways' batches, and a busy gateway was later than that.

**The worker**, in the minute after a release and a loss, when a sync cost it about 550 µs:

| Work | Share |
|---|--:|
| Assembling answers from cached parts | 27% |
| Encoding the groups of related items that were not cached | 11% |
| Encrypting and sending datagrams, 5.2 for each sync | 19% |
| TLS, TCP and packs, for a tenth of the syncs and all refills | 17% |
| Receiving and opening datagrams, decoding, tokens and rate limits | 14% |
| Uploads after their decoding, the event loop, and following the store | 12% |

No line had over 6%. A release makes most syncs large, because each device and each later session needs the model and the first blocks' vectors.

## Roofline

| For one sync of the reference fleet, with its share of uploads, handshakes and packs | µs |
|---|--:|
| The budget at 215,000 devices a core, with one node of four lost and a core 100% busy | 175 |
| Library calls and the kernel alone, calculated from hot loops: 25 for datagrams' cryptography and decoding, 25 for sending them, 21 for 0.085 handshakes, and 12 for 9 KB of packs | 83 |
| The replay, in rounds of 30 requests: only syncs in datagrams, with warm groups | 94 to 150 |
| A worker without a release; after a release and a loss | 320 to 420; 500 to 550 |

A node cannot be 100% busy, its other processes take a sixth, and only the first row's libraries are native. So five times needs a worker with almost
no interpreter. **Wrong guess: that instructions were the cost.** Compiling the hot modules gained 4%. But the replay cost 236 µs in rounds of 7 requests
against 149 in rounds of 30. So each round spends about 0.8 ms on refilling the processor's caches, and the cost follows the memory that a sync touches.

**Wrong guess: that CPU time decided the verdict.** At 45,000 devices a core, the survivors were 80% busy and the p99 was still 160 ms. After the loss,
one sync in six first waits 40 ms and 1.5 round trips for the lost node, and a new address then needs two more rounds. Rounds of 21 ms could not pass at any load.

## Changes

| Change | Gain by itself |
|---|---|
| An append waits for as many batches as the previous one had, standby shards and the topology are polled less, and a read after a probe is local | With the next row: etcd from 18% of a core to 9%, and all processes but the worker from 32% to 18%. Not separated |
| The other processes run under `SCHED_BATCH`, and a busy gateway holds up to 512 uploads of a shard | Together, 4,826 to 5,565 uploads a CPU second. The median acknowledgment at 12,000 a second rose from 150 to 420 ms |
| Decoding and tokens as stages of a round | 6% to 10% of the replay |
| A flag by item number instead of a bisection, for related items | 4% of the replay |
| No encryption of a response that the amplification limit discards, and cached gateway lists | 1% to 5% of the replay |
| Rounds of 5 ms instead of up to 21, with the next four rows | p99 from 160 to 86 ms at 45,000 devices a core |
| Small generations in a worker's garbage collector | Pauses of 40 to 126 ms every 15 s, to two such pauses on four nodes in a run |
| Long computations get a seventh of a worker's CPU share, and store nodes download the catalog's source in advance | Not separated. That download took 15% of a survivor's core for 15 s |
| Dependencies of groups in flat arrays | Nothing in the replay. It removes the 300,000 lists that a release freed at once |
| Validating a new address first, while nearly all opening responses are long | Not separated. It saves building 6% of the answers twice |
| Rounds of 3 ms instead of 5 | p99 from 110 to 89 ms at 50,000 devices a core |
| Collecting uploads for up to 50 ms, because short rounds would each run their code | Not separated |
| Direct indexes into dense tables; one future for an upload instead of two | Not separated |

| Not kept | Result in the replay |
|---|---|
| Compiling 13 modules of the answer and the codec with mypyc | 4%, and nothing in an earlier run. It would need a compiler or binary wheels |
| Debian's optimized build of Python 3.11 | 2% to 6% |
| Huge pages for all anonymous memory | 4%, with a periodic `madvise` over `/proc/self/maps` |
| `PYTHONMALLOC=malloc`; a larger thread cache | 10% to 19% slower; 2% |
| Encrypting and sending eight responses at a time, keeping plaintext for repairs, and three fewer copies of the rows | Nothing |

Sharing whole library updates between devices with equal cursors was not built. Their parts are already shared, and the profile bounds the gain at 7%.

## Results: every target is missed

The stages of `make bench` ran one after another on commit 4f0eb50, on an otherwise idle 32-core AMD EPYC (Zen 3) VM with an open-file limit of 20,000.
They took 4.2, 7.1, 13.2 and 12.3 minutes. The three searches ran at the same time on separate cores, over loopback with its MTU of 65,536.
Each cell has the trials in order, with the p99 in ms. Bold passed, and no trial had a violation.

| Fleet | Trials | Passed three of three | A survivor's worker at that load |
|---|---|--:|--:|
| Reference | 45,000 (84), **37,500** (65), **41,100** (66, 66, 66) | **41,100** | 68% to 70% of its core |
| No UDP | 22,000 (140), **18,300** (97), **20,100** (98, 95, 98) | **20,100** | 58% to 62%, in two processes |
| Release 0.2.0 | 24,000 (130), 20,000 (120), **16,700** (99), 18,300 (110), 16,700 (110), **13,900** (82) | None in six trials | 39% at 16,700 |

The ratios in `benchmarks/results/latest.json`, 2.46 and 1.20, divide by 16,700, which is 0.2.0's lowest failed load. That rule was added after the run,
and applied to its trials. Three things limit what they mean:

- **Most of the gain is latency, not CPU time.** Release 0.2.0 fails with a third of its cores idle, because its retry after the loss waits three round trips and then
  needs a handshake. Its workers used 51% at 24,000 devices a core, which extrapolates to about 35,000 at this release's 68%.
- Release 0.2.0 published 42,900, with another generator, another machine and a catalog without related items. This release's figure is below that number.
- The first round was disturbed: its re-encodings took twice as long, and in that stage the virtual cores waited 1,856 s for their host. At 45,000, the only miss was a refill of 24
  minutes, but one failure disqualifies a load. On the other VM, earlier commits passed single trials at 45,000 and 50,000.

| For each server CPU second, three alternating rounds | SplitRank | Peer | Ratio of medians | 0.2.0 published | Target |
|---|---|---|--:|--:|--:|
| Slates over plaintext HTTP, against FastAPI with Faiss | 14,908, 11,917, 12,561 | 1,950, 1,440, 1,751 | 7.2 | 8.7 | 10 |
| Slates in encrypted datagrams | 10,636, 7,272, 7,684 | The same | 4.4 | | |
| Uploads in encrypted datagrams, against Flower | 5,699, 5,457, 5,683 | 1,077, 1,004, 1,053 | 5.4 | 5.8 | 8 |

On the busy VM, an earlier commit had 10.2, 5.9 and 5.3, so the first ratio depends on the machine. The ratio to nginx is 0.31, against 0.32 for 0.2.0, which
suggests no large regression. The two releases' rates were not measured side by side. The uploads of 0.2.0 were not encrypted, and opening and
encrypting datagrams is about 30% of a worker's time for an upload.

## The three transports

`python -m benchmarks.fleet local steady --devices 100000 --seconds 30 --transport NAME` ran three times on the idle VM, with all four rows at once, on commit b7d692d.

| Every device uses | Cores of the four nodes' workers | Of all processes | Sync p50; p99 in ms | Handshakes a second |
|---|---|---|---|--:|
| Datagrams | 1.03, 0.90, 0.88 | 1.73, 1.51, 1.48 | 6; 13 to 16 | 8 |
| A WebSocket | 1.94, 1.79, 1.77 | 2.51, 2.42, 2.31 | 17 to 18; 34 to 44 | 1,225 |
| HTTPS, half of them reconnecting | 1.72, 1.54, 1.49 | 2.29, 2.11, 2.00 | 10 to 12; 21 to 31 | 1,810 |
| The same on 0.2.0 | 1.60, 1.44, 1.45 | 2.13, 1.93, 1.93 | 13 to 15; 30 to 39 | 1,820 |

The generator then still caused needless reconnections. After its correction, one run on the busy VM gave 0.84, 1.77 and 1.60 cores, with 7, 543 and 1,481 handshakes a second.
**So the WebSocket does not win here**, unlike in [the earlier comparison](datagrams.md#the-three-transports). Under this open-file limit, its connections need two workers on
each core where the others need one. That may be the cause, but a higher limit was not available to test it.
