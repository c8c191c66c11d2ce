# The reference fleet's shop, and a stricter verdict

## Problem

The figure of 41,100 devices a core came from a shop without regions, experiments, campaigns or revocations. A prototype passed 135,000 on it, although it sent every
sync to the interpreter once any of those existed. The verdict ignored tiles, and a p99 over 102 s hid stalls of a second. The generator's devices held WebSockets,
which the SDK no longer opens by default.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Which items have regional prices? | All, in seven regions beside the default. A price change reprices each. The import then takes 400 s on a busy machine, and a cluster's preparation 10 to 12 minutes | A share of the items: shorter, but a shop with several currencies has no such share |
| How does a generator without items check the region? | Each region has its own currency, which every price in a response must have. The `library_id` must be the region's | Holding each region's prices: too slow for 160,000 devices. Packs are checked only through the SDK devices' tiles |
| The arms and campaigns? | The generator has its own port of the assignment. The expected arms, campaigns and switches of the 192 combinations follow from the shop's definition | Recording the server's first answer as the expected one |
| What rules does a returning device hold? | The current ones, with the digest that the server gave for its combination | None: every session would then download all promoted items |
| Revoked devices? | 0.1% of the sessions, four times their share of the daily users, so that a run has dozens | |
| Tiles? | 100 Python SDK devices without consent, outside the arm that turns re-ranking off. They return with a library that is 4.8 hours old | The simulator's fleet, which needs its own catalog and checker |
| Windows? | Every 10 s after the warm-up, in steps of 1 s | Aligned windows, which can split a stall |
| A new installation's fill? | Its session lasts until the library is full. Before, a session that ended dropped the rest | |

Not checked: the sources that an arm excludes, and the amounts of prices. Devices in the frozen arm still upload, which keeps one upload for each session.
A run starts without fills in progress, so a server that postpones fills by minutes is charged for too few. The report has `new_installation` and `library_fill` for that comparison.
The prototype's profile by stage was not adopted, because it patches functions that the compiled answers delete.

## Results

Four 1-core nodes and 1M items, on an idle 32-core AMD EPYC VM, with four loads at once. Each server had its own etcd: 3.4 for 0.4.0 (9e0d60ba), and 3.5 for the others.
In the first series, 0.4.0 and f9be209f alternated. In the second (marked *), 0.4.0 and 47fea987 ran at the same time, and swapped their cores once. Both predate the compiled answers.
Every run is listed. None had a wrong answer or a violation. At least 99.1% of the tiles were valid, none fell back, and the generator's lag had a p99 of at most 5 ms.

**Reference shop.** CPU is the worker's percentage of a core, before the release and after the loss.

| Server | Devices a core | p99, worst 10 s (ms) | Refill (min) | CPU | Misses |
|---|--:|--:|--:|--:|---|
| 0.4.0* | **2,500** | 66, 76; 64, 74; 64, 78 | 14, 11, 11 | 13, 20 | **None in three runs** |
| 0.4.0 | 5,000 | 68, 120 | 25 | 23, 35 | Refill |
| 0.4.0 | 10,000 | 69, 84 | 42 | 28, 46 | Refill |
| 0.4.0 | 15,000 | 120, 720 | 58 | 36, 60 | p99, window, refill |
| 0.4.0 | 20,000 | 1,200, 3,600 | 438 | 36, 65 | p99, window, refill |
| 0.4.0 | 25,000 | 170, 1,200 | 198 | 43, 70 | p99, window, refill |
| 0.4.0 | 33,000 | 41,000, 57,000 | 3,966 | 47, 79 | Collapsed |
| f9be209f | 5,000 | 67, 78 | 16 | 21, 32 | None |
| f9be209f | 10,000 | 72, 1,000 | 19.5 | 29, 43 | Window |
| f9be209f | 15,000 | 71, 83 | 15 | 34, 50 | None |
| f9be209f | 20,000 | 110, 370 | 16 | 37, 59 | p99, window |
| f9be209f | 25,000 | 80, 380 | 16 | 42, 63 | Window |
| f9be209f | 33,000 | 18,000, 36,000 | 2,302 | 46, 78 | Collapsed |
| 47fea987* | 15,000 | 74, 160; 72, 220; 460, 4,000 | 25, 107, 88 | 33, 56 | Refill in all; p99 and window in the last |

**Simple shop.** The earlier verdict is this one without the window and the tiles.

| Server | Devices a core | Transport | p99, worst 10 s (ms) | CPU | Passes: earlier verdict, this one |
|---|--:|---|--:|--:|--:|
| 0.4.0 | 41,100 | WebSocket | 70, 110; 1,100, 2,600; 74, 1,400 | 39, 61 | 2, 1 of 3 |
| 0.4.0 | 41,100 | POST | 66, 75; *1,100, 1,600; *72, 1,400; *68, 73 | 39, 61 | 3, 2 of 4 |
| 0.4.0 | 33,000 | POST | 65, 70 | 35, 56 | 1, 1 of 1 |
| 0.4.0 | 25,000 | POST | 68, 1,400 | 27, 44 | 1, 0 of 1 |
| f9be209f | 41,100 | WebSocket | 63, 72; 66, 1,300; 65, 1,300 | 36, 57 | 3, 1 of 3 |
| f9be209f | 41,100 | POST | 69, 1,500 | 37, 57 | 1, 0 of 1 |
| f9be209f | 33,000; 25,000 | POST | 63, 72; 61, 64 | 33, 51; 26, 45 | 2, 2 of 2 |
| 47fea987* | 41,100 | POST | 65, 88; 110, 2,800; 68, 85 | 39, 63 | 2, 2 of 3 |

- **The shop costs more than any other change.** A worker is as busy with about 20,000 devices of the reference shop as with 41,100 of the simple one.
- **POST** raises the handshakes from 283 to 433 a second. Its CPU time, expected to be about 3% of a core, is within the noise.
- **The fixes since 0.4.0** cost the worker nothing measurable. The other processes fell from 22% of a core to 14% before the release. A node's memory rose by about 250 MiB with the simple shop.
- **A stall of 1 to 3 s near the release** fails half of the runs with the simple shop, at any load and with each server. In the three that were examined, the generator was
  on time, and gateways refused 120 to 320 syncs a second as `overloaded` over those 10 s. [A later entry](release-stalls.md) has a probable cause.
- **The refill** is estimated from the 82 s after the release. The difference between f9be209f and 47fea987 first looked like a regression, but the next series shows that it varies by itself.

Wrong guess: that the reference shop would fail by CPU time or by tiles. It first fails with idle workers, and even a run with a p99 of 41 s had 99.2% valid tiles, because devices re-rank their libraries.

## With the compiled answers

The same method with the reference shop, on another VM. Commit 3883727d ran three loads beside one of 0.4.0, three times. The single runs came first, without 0.4.0.
None had a wrong answer or a violation, and at least 99.9% of the tiles were valid.

| Server | Devices a core | p99, worst 10 s (ms) | Refill (min) | CPU | Passes |
|---|--:|--:|--:|--:|--:|
| 0.4.0 | 15,000 | 1,200, 4,200; 70, 190; 2,700, 23,000 | 18, 16, 16 | 31, 50 | 1 of 3 |
| 3883727d | 2,500 | 64, 74 | 12 | 13, 20 | 1 of 1 |
| 3883727d | 7,500 | 65, 83; 82, 1,300; 1,100, 2,600 | 14, 14, 14 | 26, 29 | 1 of 3 |
| 3883727d | 15,000 | 66, 91; 71, 200; 110, 1,300 | 15, **175, 140** | 32, 42 | 1 of 3 |
| 3883727d | 22,000 | 89, 250 | **260** | 35, 51 | 0 of 1 |
| 3883727d | 30,000 | 68, 250; 70, 250; 110, 1,100 | 16, 16, 16 | 40, 48 | 2 of 3 |
| 3883727d | 40,000 | 360, 1,300 | **250** | 42, 66 | 0 of 1 |
| 3883727d | 55,000 | 1,300, 3,900 | **1,325** | 49, 76 | 0 of 1 |

**No load passed three of three, and the verdict hardly depends on the load.** Two intermittent defects decide it, and both servers have them:

1. **Refills stop.** In each bold run, the rate was 25 to 100 a second in the release's first 10 s, and 0 from 30 s after it at the latest, on all survivors. In the others
   it stayed level. Workers were busier in the failing runs (43% and 48% against 34%, at 15,000). [A likely cause](release-stalls.md) was fixed after these runs. Another suspect is the
   queue of packs: a worker encodes those of all regions in turn, and a device that needs a pack of details gets no vectors before it.
2. **The stall near the release**, as above.

The compiled answers do lower the cost: at 30,000 a core the survivors' workers took 48%, where 0.4.0 took 70% at 25,000 and collapsed at 33,000 in the first series.
The first 7,500 devices take 26% of a core, and each further 7,500 about 5%. So most of the shop's cost does not grow with the syncs.
