# Serving datagrams in kernels

**Problem.** With [compiled answers](compiled-answers.md), the interpreter still opened, sealed and sent each datagram, and decoded each upload. At 200,000 devices a core, a survivor of
four nodes serves 4,444 syncs and 1,070 uploads a second, so all of its processes have about 190 µs for a sync. The worker alone took 210 to 235.
A first compiled data plane had shown the gain, but it kept the interpreted transport beside it, evicted entries from full tables, and lacked the limit on refusals and the fallback without segmentation.
[The package](../src/splitrank/gateway/datagram/__init__.py) has the result.

All figures are CPU time on a shared AMD EPYC VM without hardware counters. Its load average was 25 to 200, and equal runs differed by up to a third.
The fleet's figures are from `benchmarks.fleet local steady --nodes 1 --items 100000`, and count the uploads' cost toward the syncs.

## Design

| Question | Option | Result |
|---|---|---|
| Calls in a round | One, in which the transport calls `process_jobs` | Rejected on paper: the largest object file would be optimized twice, and the simulation could not replace the system calls |
| | **One for each stage, with a job table between the transport and the service** | Seven calls of about 2 µs. The first start compiles for 23.4 s instead of 21.7 |
| A reply that must wait | A slot that stays reserved | Rejected on paper: a store outage would fill any table |
| | **The interpreter copies the exchange's record** | It has no span, so the copy stays valid. Refusals take the same path |
| A full table of nonces | Start a new generation, as the dictionaries did at 524,288 | A compiled worker can reach that within the 21 s of a replay |
| | **Grow** | By calculation, at most 128 MiB under a flood of authentic requests, and 8 MiB at the target |
| Parts for repairs | **Responses are encrypted into a ring of 16 MiB, and sent from there** | No copy. It holds 1.5 s at the target. A lost entry only means a new answer |
| The queue | One pool with a free list | Rejected on paper: a flood of one `kind` would evict the others |
| | **A ring for each `kind`** | An empty ring starts over, so an ordinary round touches a few slots |
| Random bytes | OpenSSL's generator | The simulation would not be reproducible |
| | **A pool that the interpreter refills** | An exhausted pool raises an exception, and repeats nothing |

**Check.** The old and the new endpoint got the same 200,000 random requests: damaged, replayed, of wrong ages, from other addresses, with masks of missing parts, and with each other's tickets.
Their decrypted responses and counts differed in two ways. A damaged copy of a ticket that is being ignored now gets silence instead of `unknown ticket`,
and a deferral can now end the window of refusals. The decoder of uploads is fuzzed against the SDK's.

## Each change alone

| Change | Method | Before, µs | After, µs |
|---|---|--:|--:|
| Kernels: a sync of four parts | One process with warm caches and a real socket, 24 a round | 46, 57 | 19, 22 |
| Kernels: an upload and its receipt | The same, without an aggregator | 50, 57 | 21, 30 |
| Kernels: the worker, for a sync | 100,000 devices with UDP, alternating runs | 229, 213 | 177, 190 |
| Kernels: the workers, for an upload | `benchmarks.uploads --rate 8000`, alternating runs, with the next three changes | 106, 108, 113 | 76, 72, 80 |
| Round sizes that follow the worker's speed | 240,000 devices, for a request. The settings alternated every 0.3 s in one run | 114.3 | 112.7 |
| Uploads are no longer held for 50 ms | The same | 112.7 | 113.7 |
| Rounds of 6 ms instead of 3 | The same | 113.7 | 108.3 |
| Periodic rounds from 10% of the core instead of 30% | 50,000 devices, one run each. The median latency rose by 0.3 ms | 242 | 207 |
| Addresses of bytes without NumPy | `Record.set_fields` | 2.5 | 0.9 |

A round's fixed cost is large, so the cost of a sync falls with the load. At 200,000 devices with UDP and the later [fragments](compiled-answers.md), the worker took 93 µs for a sync and the other processes 27,
with a p99 of 15 ms. That was the one run in which few other programs used the core. Rounds of 9 and 15 ms gained nothing measurable over 6.

The cheaper worker is less often `is_busy`, so it sends smaller batches of uploads. In the benchmark of uploads, the median acknowledgment fell from 330 to 120 ms,
and the aggregators and etcd took 15 µs more for each. So the uploads a CPU second rose only from 4,970 to 5,450. At 12,000 a second they were 8,080.

## The roofline

| Part of a sync of 2.5 KB | Bound by calculation, µs | Share of the worker at 200,000 devices, before the later changes |
|---|--:|--:|
| Receiving, and sending with segmentation | 4 | 14%. Over half of that is loopback's delivery to the generator |
| Seven AES-GCM messages and one SHAKE | 3 | 6%, with OpenSSL's lookups of parameters |
| The answer: about 60 dependent cache misses | 6 | 31%. It takes 8 µs with warm caches |
| Fragments | Shared | 16%, and 2% since they outlast revisions |
| Uploads | 1 | 9% |
| The round's interpreted code and its wake-up | Shared | 12% |
| Packs, the store and other threads | | 12% |

So the worker is six to seven times above a bound of 14 µs. No single instruction has over 2.5% of the samples, and the transport's own kernels have 1%.

A sale day with 10,000,000 devices has 189,000 syncs and 40,000 uploads a second. By calculation from these runs, that is 23 busy cores without the devices that lack UDP,
750,000 packets a second, and 3.8 Gbit/s of datagrams. Where a packet costs 30 µs, the packets alone take as many cores again.

## Limits that were tuned to the interpreter

Three of them did harm once a request was several times cheaper.

| Limit | Effect | Now |
|---|---|---|
| 48 requests end a round | With 32 held uploads, 10% of the batches at 4,500 syncs a second counted as a backlog, and 32% in rounds of 6 ms. A backlog costs each new address a round trip | Rounds are sized in time, from the measured speed: 0.1% |
| After a drop, a round serves one or four delayed syncs, and refuses the others | After the loss of a node, a third of the syncs are early retries. One expired sync made a worker at 45% refuse them for 10 s, and the p99 was 1.2 s | They get 2.5 or 5 ms of a round. The limits of a slow worker are unchanged |
| A worker that compiles refuses every datagram | Interpreted kernels need 1.5 to 2 ms for that, so a round could block for 4 s and starve the compiler | It reads 8 datagrams every 0.2 s |

The speed is that of the fastest of the last eight windows. The latest average would shrink the rounds just after a stall, when the queue is longest.
It first started from 0, which made a slow worker look fast, and a test of overloads failed.

In `overload --devices 150000 --rate 4000`, one worker answered 6,700 to 9,500 syncs a second during the surge, broke no promise, and was normal 44 s after it.
The generator lagged by 12 s, so that run says nothing about latency.

## Not built

- **An upload inside a sync's datagram.** Its acknowledgment still needs its own datagram, and 30% of the uploads have no sync. It would save at most 0.15 of the 4 packets for each sync,
  and by calculation 1% of the CPU time. That does not pay for a new format in every SDK, nor for sending an upload before the sync that releases it.
- **Receipts in kernels.** The interpreter still has a future, a receipt and a response for each upload. That is about half of the worker's 56 µs at 12,000 uploads a second,
  but 3% to 5% of a node under the reference fleet. It is the next step for bursts of uploads.

## Wrong guesses

- **Holding uploads keeps their code warm.** That was true of the interpreter. Now it only caused the false backlog.
- **The check of an entry point's arguments dominates a call.** Removing NumPy's attribute hooks from it changed nothing measurable with warm caches.
- **Stalls of 100 to 200 ms every 6 s came from the transport.** They were the worker's own CPU time, and ended once fragments outlasted revisions.
