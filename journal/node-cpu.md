# The CPU time of a node, and devices per core on one host

## Problem

The target was five times the well-served devices per core of release 0.2.0. On one host no load had passed: at 100,000 devices a core, four
1-core nodes were 92% busy before the release, and then collapsed. Nobody had profiled a whole node under the reference fleet.

Unless stated otherwise, the figures are single runs on four cores of a 32-core AMD EPYC VM whose other cores were busy. Equal code varied there by a
factor of 1.7. Small changes were therefore compared by a **replay**: several variants of a worker answered the same datagrams at the same time
on one core. Equal variants then agreed within 2%.

## The measurement's own faults

| Fault | Effect |
|---|---|
| The local harness prepared every fleet as for 0.2.0 | No compact syncs and no packs, and a third of the sessions had no ticket. HTTPS was 54% of the profile. **The collapse, and every earlier one-host figure of 0.3.0, came from that workload** |
| Each generator process had one source address | Gateways of both releases batch connections only from 16 addresses on, so they never did |
| The release was timed by the command's exit | At a low priority that came 20 s after the publication, so the window missed the release itself |
| Devices kept the round trips of the warm-up, and those without a stored list all took the same gateway | The warm-up opens every connection within a minute. Its round trips later delayed the retry after a node's loss by up to 400 ms |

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
| Direct indexes into dense tables; one future for an upload instead of two | Not separated |

| Not kept | Result in the replay |
|---|---|
| Compiling 13 modules of the answer and the codec with mypyc | 4%, and nothing in an earlier run. It would need a compiler or binary wheels |
| Debian's optimized build of Python 3.11 | 2% to 6% |
| Huge pages for all anonymous memory | 4%, with a periodic `madvise` over `/proc/self/maps` |
| `PYTHONMALLOC=malloc`; a larger thread cache | 10% to 19% slower; 2% |
| Encrypting and sending eight responses at a time, keeping plaintext for repairs, and three fewer copies of the rows | Nothing |

Sharing whole library updates between devices with equal cursors was not built. Their parts are already shared, and the profile bounds the gain at 7%.
