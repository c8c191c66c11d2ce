# Devices a core with 0.5.1

**Problem.** The target was 300,000 devices a core, and 60,000 without UDP. **Both are missed, and so is 250,000.**

**Method.** `python -m benchmarks.fleet.parallel --phases`, with the reference shop and four nodes of one core, on an otherwise idle 32-core AMD EPYC VM. Each release ran with its own generator.
The loads of 0.5.0 alternated with those of 1eda78b4, and had 16 cores each. Both loads without UDP ran beside 0.5.0, on 8 cores each. The first four rows are a later series, with 16 cores each, in which **neither release passed three runs of three.** No run had a wrong answer.

| Devices a core | Commit | Passed | p99 in ms, of 100 | Worst 10 s, of 250 | Refill in minutes, of 20 | Workers' % of a core: before; after the loss | Lag p99 in ms |
|--:|---|--:|---|---|---|---|---|
| 200,000 | 0.5.0 | 1 of 3 | 110, 82, 77 | 580, 2,500, 97 | | | 3 to 4 |
| 200,000 | e4712d04 | 2 of 3 | 100, 75, 77 | 1,200, 81, 110 | | | 3 to 4 |
| 50,000 without UDP | 0.5.0 | 2 of 3 | 1,200, 81, 94 | 2,900, 93, 110 | | | 3 to 4 |
| 50,000 without UDP | e4712d04 | 1 of 3 | 220, 90, 110 | 3,200, 110, 170 | | | 3 to 4 |
| 250,000 | 0.5.0 | 0 of 3 | 350, 1,200, 120 | 1,200, 4,100, 1,200 | 20.8, 27.7, 17.8 | 64, 60, 55; 82, 84, 80 | 4 to 5 |
| 250,000 | 1eda78b4 | 0 of 3 | 3,200, 450, 440 | Unanswered, 3,400, 3,400 | 20.3, 19.5, 18.3 | 61, 58, 55; 82, 80, 81 | 4 |
| 300,000 | 1eda78b4 | 0 of 3 | Unanswered, 3,600, unanswered | Unanswered | 23.8, 24.9, 34.5 | 79, 76, 70; 86, 85, 85 | 4 |
| 60,000 without UDP | 0.5.0 | 0 of 3 | 2,500, 8,000, 1,700 | 4,600, 11,000, 7,900 | 18.4, 20.6, 15.6 | 82, 74, 69; 84, 83, 78 | **530 to 3,100** |
| 60,000 without UDP | 1eda78b4 | 0 of 3 | 2,400, unanswered, 2,100 | Unanswered | 16.3, 18.0, 16.0 | 82, 80, 65; 82, 80, 78 | **820 to 2,900** |

The generator lagged at 60,000, so those latencies are no verdict. The workers' share before the loss shows that three survivors could not carry that load.

**Beyond the capacity, the tail is worse than that of 0.5.0.** A first sync that a saturated worker leaves twice now waits in its queue for seconds, or for the [retry budget](retry-budget.md). It used to be repeated after one.
The [worker's 5%](worker-cost.md) does not show here. The [second attempt of uploads](saved-gateway-lists.md) may take it back, which was not measured alone.

## Where the time goes at 250,000

This is the third run, with percentages of the nodes' cores. No phase after the start waited for a disk, and steal was under 1%.

| Phase | Limit in s | Half, 90%, last | Sync p50, p99 in ms | Upload p50, p99 in ms | User | Kernel | Idle | Worker µs a sync | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Start | | 6, 7, 7 | | | 70 | 21 | 7 | | No tail |
| Steady | | | 6.9, 24 | 370, 680 | 44 | 19 | 37 | 110 | |
| Spread | 20 | 33, 33, 33 | 6.9, 28 | 370, 680 | 55 | 18 | 26 | 113 | All wait for the one re-encoding |
| Switch | 0.4 | 1, 1, 1 | 11, 110 | 420, 2,600 | 70 | 24 | 6 | 153 | No tail |
| Loss | 0.05 | Never | 12, 1,100 | 460, 2,900 | 61 | 31 | 8 | 119 | More work: every survivor is nearly full |
| Refill | | | 11, 260 | 440, 2,300 | 58 | 31 | 10 | 116 | |

## What stands in the way

On this host the limit is CPU time, not waiting. A survivor at 300,000 a core has 8,000 syncs a second, which take 95% of its core at 119 µs, and the node's other processes take 11% more.
For a fifth of slack, a sync would have to cost 86 µs, and 65 at 400,000. [No part of the worker that this design can avoid](worker-cost.md) is above 3%.
The rest is TLS handshakes for the devices without UDP, and the kernel's time for the [refill's datagrams](space-switch.md).
