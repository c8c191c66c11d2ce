# Results of release 0.2.0

These are the results as the manual of release 0.2.0 stated them. That release synced over HTTPS only, and served its weights without
validation. Commands and page names are those of that release. [docs/results.md](../docs/results.md) has the current results.

Three figures were later found to be optimistic. With realistic titles and URLs, the library held 22,200 items instead of 36,000, and a
device downloaded 14.9 KiB a minute on the wire. With taps on tiles instead of views, the hit rate on REES46 was 0.166 instead of 0.198.

Each measurement stands beside its target if it has one. Unless stated otherwise, they come from a
shared 32-core AMD EPYC virtual machine with Python 3.11, etcd 3.4 and traffic on loopback. Other work gave it a load
average of 20 to 160, which lengthens timings. Run the commands from the repository's root, on Linux.
[results-0.1.0.md](results-0.1.0.md) has the runs of release 0.1.0.

The notation p99 means the 99th percentile, and **slate p99** is that of a sync's latency. In commands, `C` is a catalog file
and `E` is an event log.

## Feed quality

The **hit rate** is the share of next-viewed items that were among the next 10 tiles, when
`splitrank evaluate --catalog C --events E --seed N` replays a shop's log at epsilon 4. Each cell has seeds 0, 1 and 2.
The projection (`--uploads 50000000`) resamples the log's 40,475 uploads, and uses the grown model.

| Ranker | REES46, 68,569 items | Target | Projected to 50M uploads | UCI clothing, 217 items |
|---|--:|--:|--:|--:|
| **SplitRank, full library** | 0.198, 0.198, 0.196 | 0.16 | 0.214, 0.211, 0.208 | 0.509, 0.506, 0.507 |
| **SplitRank, new device** | 0.147, 0.144, 0.142 | 0.10 | 0.162, 0.157, 0.157 | 0.509, 0.506, 0.507 |
| Full library, untrained weights | 0.176, 0.174, 0.171 | | | 0.223, 0.225, 0.227 |
| Full library, shuffled item identifiers | 0.169, 0.165, 0.159 | | 0.178, 0.175, 0.168 | 0.204, 0.192, 0.202 |
| Server order, without re-ranking | 0.011, 0.012, 0.011 | | 0.009, 0.010, 0.011 | 0.090, 0.102, 0.091 |
| Best sellers | 0.031, 0.032, 0.032 | | | 0.049, 0.049, 0.049 |
| Cloud item-kNN, which sees raw events | 0.215, 0.210, 0.210 | | | 0.491, 0.493, 0.496 |

The projection is 7.0% better than the real uploads, so the target of 10% is **missed**. It applies at once the changes of popularity that a cluster
spreads over about five days. Projecting the real upload count reproduces the real result to within 0.003 with a full library,
and gives 0.005 too much for a new device.

On KuaiRand-Pure (Gao et al., CIKM 2022, CC BY-SA 4.0), the projected tap AUC is 0.625 to 0.630,
against a target of 0.62. Version 1 has 0.529, and raw tap rates give 0.679. Personal weights have no measurable gain.

REES46 is a sample of "eCommerce behavior data from multi category store" (REES46 Marketing Platform, rees46.com).
UCI clothing is "Clickstream Data for Online Shopping" (Łapczyński and Białowąs, UCI Machine Learning Repository), whose
shoppers browse in the order of the identifiers. The defaults were chosen on validation sessions.

REES46 has no titles, so 64,557 of its items fit the library. **With typical titles and URLs, about 36,000 fit.**
`python -m benchmarks.learning.library_curves C E --seed N` shows the effect, as means of three seeds with an earlier form of training:

| Library items | 1,024 | 4,096 | 10,240 | 20,479 | 40,958 | 65,280 |
|---|--:|--:|--:|--:|--:|--:|
| Hit rate | 0.113 | 0.137 | 0.148 | 0.160 | 0.178 | 0.198 |
| Next-viewed items on the device | 28% | 37% | 50% | 62% | 78% | 96% |

| Image cache in MB, at 20 KB an image | 10 | 30 | 100 | 300 | 1,000 |
|---|--:|--:|--:|--:|--:|
| Tiles with a cached image | 31% | 41% | 54% | 71% | 95% |
| Hit rate, counting only those tiles | 0.088 | 0.107 | 0.124 | 0.147 | 0.182 |

`python -m benchmarks.category_reaction FILE` skips three tiles and dwells on one of another category. The target is that 3
of the next 12 tiles have that category on 95% of devices. On 44,446 Myntra products, all devices of both SDKs
met it, for each of the 109 categories of 10 or more items.

## Late and hostile uploads

`python -m benchmarks.learning.robustness [C E] --seed N [--attacks] [--user-history]` gives the share of training's gain that is
left after 60,000 projected uploads, as a range over three seeds. A negative share is worse than version 1. **Bold** misses the target.

| Uploads | Target | Simulated shoppers, to within 0.1 | REES46 with users' histories | REES46, each session on a new device | KuaiRand |
|---|--:|--:|--:|--:|--:|
| 30% are three versions late | | 1.00 to 1.08 | 1.00 | 0.99 to 1.00 | 1.00 |
| 90% are three versions late | 0.95 | **0.946** to 0.97 | 1.00 | 0.98 to 1.00 | 1.00 to 1.01 |
| 90% are late by a median of 12 versions | 0.95 | | 0.98 to 0.99 | **0.88** to 1.00 | 0.95 to 0.99 |
| 5% invert their own deltas | 0.90 | 0.96 to 1.09 | 0.99 | 0.93 to 0.98 | 0.98 to 0.99 |
| 5% invert the mean delta | 0.90 | **0.86** to 1.09 | 0.94 | **0.81** to 0.93 | **0.69 to 0.71** |
| 5% push toward version 1 | 0.90 | **0.896** to 1.10 | 0.94 | **0.64** to 0.92 | **0.73 to 0.78** |
| 5% maximize the loss, knowing the test sessions | 0.90 | 0.95 to 1.05 | **0.88 to 0.89** | **-0.73 to -0.17** | **0.40 to 0.47** |

On simulated shoppers, 0.1.0 kept 0.80 to 0.91 and 0.62 to 0.71 in the last two rows, measured on single rankings instead of whole sessions.

The grown model (`--uploads 50000000 --dimensions 8 2 1 1`) has one seed. It keeps 0.98 or more with late uploads on REES46 without
histories. The worst attack leaves **0.50** there, **0.83** with histories, and **0.41** on KuaiRand. With `python -m benchmarks.learning.item_attacks C E`,
5% of devices lower the hit rate from 0.214 to **0.201** by promoting 10,000 items, and to **0.187** by demoting the most viewed ones.

`python -m benchmarks.learning.quality_signal --versions 300 --users 300` raised no false alert on three seeds. On one seed, the tap
rate was 0.124 after both 60 and 300 versions, and each of five defective models raised the alert within 100 to 800 comparisons.
`python -m benchmarks.learning.privacy_audit` finds an epsilon of at least 3.95 against the declared 4, and detects a randomizer that was weakened to 4.2.

## Simulated fleets

`splitrank simulate workloads/NAME.toml` runs real nodes and clients with synthetic items and
shoppers. In the **reference fleet**, a device has five sessions of about 250 s a day, half of the devices reconnect for
every request, and a tenth of the 1M items changes daily. Each figure is one run on 2 to 5 cores, and a fraction after a workload's
name is the share of its population that ran. Most runs had libraries of 40,700 items instead of today's 36,000; the soak had 21,800.

| Workload | Metric | Result | Target |
|---|---|--:|---|
| `reference-fleet` | KiB downloaded in a scrolling minute: two simulated days with today's library, three seeds | 9.2, 9.7, 10.3 | 10: **missed** once |
| | Scrolling minutes to a full library, p99 | 29, 35, 32 | 60 |
| `many-categories`, 1/2, 1/3, and 1/2 with today's library | The device has an item of the category that the shopper turns to | 0.956, 0.943, 0.949 | 0.95: **missed** twice |
| | Tap probability relative to popularity order | 2.52, 2.56, 2.59 | 1.72 |
| | Dwells and skips that move their category the right way | 0.960, 0.956, 0.966 | 0.95 |
| `feed-quality` and `subway`, 1/3 | Re-ranking p99, with some devices 4 and 8 times slower | 11, 28 ms | 10: **missed** |
| `price-changes`, with 2 full clients | Time until a device has a change, p99 | 72 s | 90 |
| | Slate p99 | 167 ms | 100: **missed** |
| `new-installations` | First slate p99, on three cores and on two | 0.71, 1.02 s | 1: **missed** once |
| | Missing tiles before the first response; after it | 0.6%; 0 | |
| `store-outage`; `release-surge`, 1/5 | Slate p99 | 29; 42 ms | 100 |
| `headline`, 1/10, all on two cores | Slate p99 | 112 ms | 100: **missed** |
| `faults`, 1/4; whole, with a lagging simulator | Slowest recovery | 15; 36 s | 30: **missed** once |
| `late-deltas`, at `time_scale` 8 | Gain relative to a run without late uploads | 0.92 | 0.8 |
| `soak` | Growth of memory in three days; in the last 32 hours | 27%; 1% | 100% |

`reference-fleet` runs 144 times faster than real time, and some of its syncs did not complete. So its download
may be understated, and only 87% of its tiles were valid. `smoke`, `bad-clients` (1/3) and `rolling-kills` (1/10) also passed. In one `reference-fleet` run, the checker found an item
hidden although it was in stock. The [probable cause](library-simulation.md#library-size-with-prefix-codes) is fixed.

## Devices

`OMP_NUM_THREADS=1 python -m benchmarks.device` and `python -m benchmarks.device_typescript` time an event and the next two tiles
through the public calls. The device has 39,936 items, the attention model, 3,330 cached images, hidden items and four campaigns,
and syncs every 100 events. Ranges cover three runs on a Zen 5 virtual machine whose other cores were overloaded.
Hermes is React Native's JavaScript engine. No phone was measured.

| Milliseconds | Python | Hermes 0.12 | Chromium | Chromium, 4x throttled |
|---|--:|--:|--:|--:|
| Event to new order, median | 0.9 to 1.1 | 1.7 to 2.6 | 1.4 | 5.9 to 7.1 |
| The same, p99 | 2.5 to 3.2 | 3.4 to 6.9 | 4.3 | 15 to 17 |
| p99 with `--linear --campaign-count 0` | 2.1 to 2.6 | 2.7 to 3.7 | | |
| p99 with `--largest --campaign-count 32` (65,280 items) | 3.0 to 3.1 | 3.2 | | |
| Target for p99 | 1: **missed** | 2.5: **missed** | | 10: **missed** |
| Start to first tile, median; the target is 100 | 52 to 62 | 45 to 62 | 117: **missed** | 298 to 347: **missed** |
| The same with 65,280 items | 77 to 93 | 62 | | |

Python and Hermes run events back to back. After a pause, as in an app, Python's median is 2.4 to 2.7 ms. The first tile
excludes Python's imports, and the storage read in Hermes. The library takes 2.7 MB of storage and 7.0 MB of memory in Python,
and 3.7 and 7.3 MB in Hermes, against limits of 5 and 25.

## Catalog

These are single runs with three etcd members. The first table had three busy cores, and the second had six idle ones.

| `python -m benchmarks.catalog --etcd`, 1M items | |
|---|--:|
| First import, without reading the file | 49 s, 1.5 GiB |
| Size in the store; for each further feature space | 203 MiB; 17 MiB |
| Import with 1% changed; with every sales rank changed | 15 s; 36 s, 3.3 GiB |
| Importing 1M purchases; compaction; re-encoding | 17 s; 28 s; 14 s |
| A worker loads the catalog | 1.6 s |
| The catalog's part of a sync: back to back; median at 2,000 a second | 12 to 22 µs; 40 to 101 µs |
| Longest stall of a worker | 17 ms |

On SQLite and one core, a first import takes 40 s. Release 0.1.0, whose synthetic items have no URL, takes 30 s.

| `python -m benchmarks.catalog_changes --seconds 20`, 200,000 items | |
|---|--:|
| 200 single changes a second to one node: p50; p99 | 43 ms; 0.12 s |
| The same, spread over three nodes | 0.29 s; 0.70 s |
| Changes a second from one sequential client; from eight | 73; 185 |
| A sale of 50,000 items in one request | 3.0 s |

Without orders or sales ranks, a library of 20,480 REES46 items has a validation hit rate of 0.117, against 0.096 for a random one.

## Operator tools

| Command | Result |
|---|---|
| `python -m benchmarks.experiments` | With identical arms, a report finds a false difference in 4.8% to 5.1% of tests for conversion, and 3.7% to 6.8% for revenue. It finds a true gain of 30% in 99.6% and 78% |
| `python -m benchmarks.upload_log --uploads 10000000` (one run) | In a shard of a quarter of the full size, erasing one device took 16 s and 2,500 took 87 s. Since then, a fixed wait of 7 s was removed, and the scan was changed but not timed again |
| `pytest -s tests/admin/test_dashboard.py` | The dashboard shows each of five failures after 4.4 to 9.1 s |
| `splitrank evaluate` on the output of `python -m benchmarks.learning.large_log DIRECTORY --items 250000 --events 3000000` | 385 s and 1.3 GB, against a target of 600 s and 4 GB |

## Devices per server core

Devices are **well served** if slate p99 stays within 100 ms through a change of feature space and the loss of the busiest
node. On the reference fleet, a core serves **42,900 devices, 1.7 times as many as in release 0.1.0. The target of 3 times is missed.**

`make bench` measures that fleet on four 1-core nodes with TLS, etcd and 1M items. The other rows use three nodes:
`python -m benchmarks.capacity_search --release PYTHON --nodes 3 --reconnect-fraction 0 1`. The releases ran at once on a
32-core AMD EPYC (Zen 3) virtual machine, and swapped cores after each of five rounds. The devices do not rank or train.
Each entry is one round's devices per core, with its slate p99 in ms in parentheses. Bold is the highest load below every failure; each ran once, on a
host whose speed varied.

| Connections | This release | Release 0.1.0 | Ratio |
|---|---|---|--:|
| Reference fleet | 48,000 (87), 53,800 (281), 48,000 (1,185), 38,300 (71), **42,900** (87) | 22,000 (76), **24,600** (83), 30,900 (221), 27,600 (88), 27,600 (100.3) | 1.7 |
| None kept | 52,000 (collapse), 46,400 (95), 46,400 (188), 37,000 (487), **29,500** (71) | 26,000 (collapse), 23,200 (186), 18,500 (112), 14,700 (83), **16,500** (94) | 1.8 |
| All kept | 70,000 (collapse), 62,500 (942), 49,800 (252), 39,700 (124), **31,600** (73) | 34,000 (collapse), 30,400 (179), 24,200 (198), 19,300 (87), **21,600** (63) | 1.5 |

Devices downloaded 9.0 to 9.6 KiB a minute, against 23.4 with 0.1.0. `benchmarks/results/latest.json` also has these medians of three rounds:

| For each server CPU second | Rate | Compared with |
|---|--:|---|
| Slates | 16,616 | 8.7 times FastAPI with Faiss; 0.32 times nginx with a static file |
| Uploads | 6,074 | 5.8 times Flower |
| Uploads for the grown model | 6,262 | 4.7 times Flower; the target of 5 is **missed** |

## Overload

**Goodput** is the rate of slates as a share of capacity, which is the best step of a load ramp. Most runs had three or four
cores of a busy Zen 5 virtual machine, so the node got only part of a core. Its speed varied by more than the targets' margins.

| Scenario | Each run | Target |
|---|---|---|
| `python -m benchmarks.overload --core-fraction 0.5`: new TLS sessions arrive at 3 times the capacity for 20 s | Goodput 93%, 106%, 79%, 94.6%, 79% | 95%: **missed** |
| | The last second with a p99 above 100 ms ended 5, 2, 20, 3 and 8 s after the surge. The generator lagged by 0.2 to 0.6 s at p99 | 5 s: **missed** |
| | The surge's devices waited 25 to 41 s at the median, and over 70 s at p99 | 60 s: **missed** |
| The same on a whole core, with the generator lagging by 1.7 and 3.6 s | Goodput 109%, 78%. The last second with a p99 above 100 ms ended 25 and 41 s after the surge. First slates had a p99 of 5 and 10 s | 95% and 5 s: **missed** |
| 3 times the capacity of four 1-core [cloud machines](#separate-machines) for 20 s, with 100,000 items | Goodput 75%. New requests had a p99 of 100 to 440 ms for 43 s | 95% and 5 s: **missed** |
| `python -m benchmarks.nginx_overload --core-fraction 0.4`: 2.5 to 4.3 times the capacity, behind nginx without TLS | Goodput 96%, 114%, 96%, 98%, 99%; first slates within 200 ms; uploads were refused (shed level 1) | 95% |
| `python -m benchmarks.overload --scenario upload-burst --devices 28000 --core-fraction 0.6`: 5 times the uploads, at 59% to 72% load | Sync p99 90, 93, 106, 169, 128 ms; no failed request | 100 ms at 80%: **missed** |
| The same on a whole core (`--devices 70000 --workers 3`), at 89% load | Sync p99 75, 72 ms | 100 ms |
| `workloads/overload.toml`, a quarter of the devices on half a core | Passed; recovery in 13 and 0 s | 20 s |
| `workloads/machine-loss.toml`, three cores in all | Passed; recovery in 4, 1 and 2 s | 5 s |
| The same for 65 s, losing 5% of messages each way | Passed; recovery in 2 and 1 s; slate p99 31 and 46 ms | 5 s |

## Separate machines

These are single runs of the reference fleet with default settings, on cloud virtual machines whose speeds differ by up to a
factor of 2. User-space network tunnels took 36% of the gateway machines' busy time. **The largest well-served fleet had 301,000 devices.**

`workloads/three-million.toml` on many machines changes the feature space, and then
loses the busiest gateway and the store's leader. Of the sessions, 0.1% ranked and trained. The larger run was cut from 200 to 160 s.

| Scrolling devices | 301,000 | 3,015,000 | Target |
|---|--:|--:|---|
| Server cores, with three store nodes | 30 | 220 | 64 for 3M: **missed** |
| Slate p50 and p99, ms | 14, 96 | 21, 108 | p99 100: **missed** at 3M |
| Simulator lag p99, which latencies include, ms | 13 | 13 | |
| Acknowledged uploads | 230,521 | 1,724,143 | |
| Violated promises | 0 | 0 | 0 |
| Seconds until 99% of devices had the release | 70 | 70 | 120 |
| Seconds until uploads recovered | 3 | 3 | |

![Slate latency and throughput of 3 million devices on 220 cores](scale-run-0.2.0.svg)

`python -m benchmarks.remote_load` used 1-core gateway nodes. It checks responses, but not the history.

| Scenario | Result | Target |
|---|---|---|
| 60 nodes start at once | 59 were ready in 15 to 23 s, and one in 30.3 s | 30 s: **missed** by one |
| From 4 to 64 nodes and back, under 32,000 devices | No failed request; slate p99 33 ms | 100 ms |
| Slate p99 at 8,000, 11,000 and 14,000 devices a node, 15 s each | 4 nodes: 27, 32 and 119 ms. 64 nodes: 53, 45 and 78 ms | 90% of linear scaling |

## Faults

`python -m benchmarks.fault_campaign`, run as root, draws overlapping kills, pauses, power losses, partitions, clock steps,
disk faults, gateway joins and drains, and changes of store nodes. The checker then verifies every promise.
These runs are evidence of safety, not of latency. On one host, 98% of the uploads had random payloads and no SDK behind them, and
[each seed](fault-campaign.md#uploads-without-an-sdk) ran on a different commit. The runs on separate machines are older.

| Runs | Faults | Uploads | Violations | Target |
|---|--:|--:|--:|---|
| On one host, nine seeds | 257 | 8,609,619 | 0 | 200 faults and 5M uploads |
| On separate machines, two runs | 40 | 208,940 | 0 | 30 faults |

`python -m benchmarks.independent_check --nodes N --seed S` is a second, separately written check. In five runs on 1, 3 and 5 nodes, with 125 faults
and 165,120 acknowledged uploads, it found no violation. Each run includes the restore of an older backup, after which the later
uploads were correctly reported as lost. Its `hostile_server` module, which detects time differences over 30 ms, found no leak in 7 scenarios on either SDK.
It raised [five alarms that did not recur](independent-check.md#final-repeat), four of them on saturated cores.

## Sizing

Size for the devices that scroll at the same time in your peak hour. The last column is extrapolated from the runs on one
host. On [virtual machines with a user-space network](#separate-machines), 3 million devices need over 220 cores.

| Resource | Allow | For 3 million devices |
|---|---|---|
| Cores, for a p99 within 100 ms through a new feature space and the loss of one node in four | One for 40,000 devices of the reference fleet, or 29,000 if all or none keep their connection | 75 to 105 |
| Egress, without TLS framing | 1.3 kbit/s for each device, and three times that for some minutes after a change of feature space | 3.9 Gbit/s, or 1.8 TB in the hour |
| Memory | 1.3 GiB for a 1-core node with 1M items | |
| Upload logs, as measured on 0.1.0 | For each upload of two days, 44 bytes of memory on two nodes and 40 bytes on each store member | 6.8 and 6.0 GiB at 80M uploads a day |
| Open files | One for each connected device; the generated systemd unit allows a million | |

- Leave room for the loss of one machine. The others take its devices, with a new handshake for each, within a minute.
- Move traffic to a new cluster over five minutes or more, or the handshakes will overload it.
- Measure on your own network, with `python -m benchmarks.remote_load`.
