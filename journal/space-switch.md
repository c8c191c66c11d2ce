# What the switch of the feature space costs

**Problem.** A switch more than doubles the datagrams within 3 s. At 250,000 devices a core, a worker took 145 µs a sync in those seconds, against 110 before.
The aim was to spread that without a slower refill. **That failed, and the product is unchanged:** the increase is no burst. It is the refill's own rate, and lasts as long as the refill.

**Method.** `benchmarks.fleet local capacity --nodes 1 --devices 120000`, with the reference shop and 1M items, on three cores of a shared AMD EPYC machine. Temporary wrappers recorded each second's CPU time of the rounds,
of each kind of missing fragment and of the threads, and sampled the responses' fields. Each design ran once. A worker this lightly loaded has a high fixed cost for each sync, so only the differences carry over.
The generator lagged in the runs of both alternatives, so their latencies are not reported.

## The extra packets

| | Before | The first minute | From 70 s on |
|---|--:|--:|--:|
| Response datagrams a second | 7,300 | 21,100 | 21,100 |
| Syncs a second | 2,270 | 2,440 | 2,440 |
| of which had hidden blocks, and so caused another sync | 37 | 178 | 182 |
| Handshakes; address validations, a second | 190; 141 | 197; 145 | 189; 136 |

The guesses that packs, their connections or address validation add packets were wrong. Each response is simply nearly full:

- A device's first response in the new space has 3.1 KB of vectors for a slate, 0.8 KB of the model, 0.8 KB of rules and 0.6 KB of promoted vectors. Further blocks of vectors, 1.6 KB each, fill the rest.
- Each later one has 5.2 blocks on average, or 8.2 KB, until the device has all 88.
- The first sync of a session then lacks the room for its offers. That adds 6% to the syncs.

A refill of 131 KB in 17 minutes is about six datagrams in every sync. Fewer datagrams mean a slower refill, or packs.

## The extra CPU time

| The worker, in µs a sync | Before | 0 to 2 s | 2 to 10 s | 10 to 80 s |
|---|--:|--:|--:|--:|
| The event loop | 221 | 243 | 244 | 247 |
| of which answers, with their missing fragments | 53 | 87 | 66 | 64 |
| of which missing fragments | 1 | 29 | 5 | 3 |
| of which sending datagrams | 19 | 25 | 28 | 28 |
| Threads, mostly the encoding of packs | 5 | 34 | 29 | 5 |

So only the first seconds have anything cold. The fragments that the [shadow traffic](sync-tail.md#shadow-traffic) missed take 7% of a core for 2 s, and the packs about 10% for 7 s, at the lowest priority.
The event loop's busiest second was not the switch, with 670 ms, but the adoption of the re-encoded catalog 13 s earlier, with 810 ms. Of those, the served space's fragments took 220, and the shadow traffic's 100.

## Options

| | Datagrams a second: first minute; from 70 s on | The worker's share of its core afterwards | The verdict's refill, of 20 minutes |
|---|--:|--:|--:|
| **Unchanged** | 21,100; 21,100 | 62% | 17.1 |
| The first response has only a slate's vectors ([patch](../benchmarks/alternatives/short_first_sync.patch)) | 16,800; 20,300 | 63% | **21.9** |
| Packs, with `gateway.refill_block_count = 0` | 16,900; 13,700 | 70% | 16.4 |

- **The shorter first response** saves a fifth of the datagrams for one minute, and no measurable CPU time. By calculation, a device's refill takes only half a sync longer. But the verdict extrapolates from each device's second sync,
  which then spends two of its blocks on the first four, and those do not count. It was rejected because the verdict stays as it is.
- **Packs** save a third of the datagrams from the second minute on, for 150 more handshakes and 16 MB more of TCP a second. They should win where a datagram costs over about 10 µs and TCP segments are large. That was not measured.
- **Ending the first response at four blocks** would save 0.6 of its 9.6 datagrams, by calculation. Not built.
- **Switching devices or regions in turn** only turns the step into a ramp to the same level, and a worker would serve two versions. Not built.

**What stands in the way** is the size of the vectors, of which a device needs 131 KB, and the limit of ten datagrams, which causes the further syncs.
The first response also repeats the rules, even if the device has their digest. Omitting them would save 7% of it, and was not tried with the released SDKs.

## Two stalls on all nodes at once

**Problem.** With 3,000,000 devices on gateway nodes of three cores and two workers, the capacity verdict lost its worst window to two stalls of 1 to 2 s, in the same seconds on most nodes. **They are not fixed.**
One came when the workers adopted the re-encoded catalog. The other came 1 to 3 s after the compaction that follows a re-encoding, and shed few datagrams in one of two runs.

| A gateway node in the second run: the mean of 14 nodes | Before | The adoption, 2 s | After the compaction, 2 s |
|---|--:|--:|--:|
| The workers' CPU time, in cores | 0.89 | 1.37 | 1.19 |
| Their wait for a core | 0.38 | 0.71 | 0.74 |
| Their threads' wait for a core | 0.01 | 0.41 | 0.48 |
| Datagrams shed, in these and the next two seconds | 0 | 2,800 | 2,900 |

So the two workers ran or waited for a core for 1.3 of their 2 s in each second before, and for about all of it in the stalls, although over half a core stayed idle. Little extra work makes a backlog there.

**Method.** `benchmarks.fleet local --nodes 1 capacity` with one worker at 200,000 devices, or two at 300,000 to 320,000, and a spare core for their threads. The host was shared, with a load average of about 40.
Temporary wrappers recorded the wall and CPU time of rounds, fragments and threads' calls twice a second. The event loops were 56% to 67% busy.

**What a worker does then.** A new feature space starts a new checkpoint, and so does a compaction. All packs are then encoded again, and each of the two queues may first spend a burst of 0.25 s of CPU time.

| The first second after the adoption, in one run | CPU time in ms |
|---|--:|
| Packs, in a thread that competes for the GIL | 350 |
| Preparing the revision, in a thread, just before | 140 |
| Shadow traffic, on the event loop | 130 |
| The served space's blocks and variants, on the event loop | 120 and 55 |

Rounds waited for 220 ms of that second. In three of the unchanged runs, a second burst of 270 to 400 ms of packs followed 13 to 20 s later.

**Options.** Each figure is the range over the workers of three unchanged runs, and of four runs with [the patch](../benchmarks/alternatives/paced_packs.patch). Three of those four also had the second option below.

| | Unchanged | No burst of packs while the worker is over 30% busy |
|---|--:|--:|
| Packs' CPU time in the busiest of the first seconds, ms | 270 to 350 | 90 to 140 |
| Rounds' wall time minus their CPU time, in the first 1.5 s, ms | 80 to 200 | 40 to 90 |
| The longest queueing delay in the first 6 s, ms | 70 to 430 | 120 to 480 |
| The worst 10 s of each run: p99 in ms | 150, 260, 600 | 150, 210, 440, 680 |

- **The patch** removes the burst, but no gain in latency was shown, so it is not in the product. By calculation, it also delays a busy worker's packs by up to 2.5 s.
  This host could not decide it: the burst alone caused no delay of over 90 ms here, while rounds also waited 150 ms in half a second in which no thread ran. The generator lagged by over 300 ms in the two worst runs.
  It needs a run on separate machines, where the workers have less slack.
- **No shadow traffic in a round with a backlog** did not lower its CPU time, because such rounds were rare here. It would also leave more to the release, which had several of the longest delays: blocks, variants and logs of details were still missing then.
- **Adopting at different times** on different workers was not built. Each refuses a device with a later revision, or catches up with it.

**Wrong guess.** That a re-encoding rewrites the prior of every item. `finish_segment` already drops those that barely change.
