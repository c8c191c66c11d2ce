# Results of earlier releases

The manual has only the current release's figures. These are the last published ones that it replaced.

## Capacity of 0.3.0

These figures are of 0.3.0 against 0.2.0, with the simple shop, WebSockets and a verdict without 10 s windows or tiles. Each target is missed.

| Figure | Result | Ratio | Target |
|---|--:|---|--:|
| Devices a core, passing three trials of three | 41,100 | Over 2.4 times 0.2.0 | 5 |
| Without UDP | 20,100 | Over 1.2 times | 1.5 |
| Slates a CPU second, over plaintext HTTP | 12,561 | 7.2 times FastAPI with Faiss | 10 |
| Uploads a CPU second | 5,683 | 5.4 times Flower | 8 |

Here 0.2.0 fails at 16,700, [mostly from latency](node-cpu.md#results-every-target-is-missed). Its published 42,900 used another generator, catalog and machine.

[`python -m benchmarks.fleet`](../benchmarks/fleet/README.md#on-separate-machines) ran on cloud machines with a user-space network and an MTU of 60,000.
It found no violation, and does not measure tiles. The last four rows [predate the final source](datagram-overload.md).

| Scenario | Each run | Target |
|---|---|---|
| 3,000,000 devices, also losing the store's leader | **82 cores**; p99 75, 73 ms | 48 cores |
| 180,000 on 8 gateway cores, MTU 1,500 | p99 73, 75, 74 ms | 100 |
| Current prices at 60 ms and 2% loss | 67 ms, p99 300 | 80, 350 |
| 3x overload on 8 machines, before retries were deferred | **Goodput 47%; still overloaded a minute later** | 85%; 5 s |
| UDP blocked | 94% of the fallback's capacity | 85% |
| Power loss | Normal after **32 s** | 20 |
| Site loss | Every sync within 9.3, 9.7 s; uploads **35, 48** | 10 |

## Faults of 0.3.0

| Command | Result |
|---|---|
| `python -m benchmarks.independent_check` | [Nine runs](independent-check.md#the-campaign-on-one-commit) on one commit had 261 faults, 37 of them on separate machines, and 266,064 acknowledged uploads. None counted an upload twice, or lost one outside a deliberate restore or recovery. Two **failed** because one item lacked its vector, which is now fixed |
| Its `hostile_server` module | 93 of 94 cases passed, and no time revealed behaviour. In one, devices used different transports for an upload |
| `make test-procedures` | All 100 pairs of operator procedures passed |
| `splitrank simulate-seeds` | Of 9,000 seeds, two failed, from errors in the harness that are now fixed |
| `python -m benchmarks.reverted_fixes` | The seeds find six of seven defects whose fixes were reverted |

That table is of release 0.3.0. [The runs on 0.4.0](restored-checks.md#third-review), with the failed ones, are listed separately.

## The cost of confirmed reads in 0.4.0

Since 0.4.0, two members confirm each read and commit. That lowered one shard's upload rate from 72,000 a second (67,000 to 81,000) to 53,000 (53,000 to 58,000).
The median commit rose from 4.3 to 6.1 ms, and the median read from 2.9 to 4.5 ms. These are three alternating runs of each release on an idle machine, with 1,500
consecutive batches of 450 uploads through the aggregator and three etcd members of `benchmarks.upload_log`. The peak of 3 million devices needs 3,000 a second for each shard.

## Devices of 0.3.0

`OMP_NUM_THREADS=1 python -m benchmarks.device` and `python -m benchmarks.device_typescript` fill a device with 23,296 items and 40,000 previews.
That takes 21 MB of memory and 17.5 MB of storage in Python, and 24 MB of memory in Hermes, React Native's JavaScript engine.
The ranges cover three runs on a cloud machine whose speed varied twofold. No phone was measured. **Bold** missed in at least one run.

| Milliseconds | Python | Hermes | Chromium, 4x throttled | Target |
|---|--:|--:|--:|---|
| Event to new order, median | 2.0–2.7 | 1.3–2.5 | 3.5–5.1 | |
| The same, p99 | **3.1–7.2** | **2.6–4.6** | **8.4–18** | 1.5, 2 and 10 |
| First tile, median | 59–66 | 51–81 | 169–207, plus 21–30 to list photos | |
| The same, maximum | 60–78 | 59–93 | **241–704** | 200 in Chromium |
| Longest pause at the start | | 23–40 | **55–111** | 50 in Chromium |
| The same, while the library fills | | 10–14 | 30–44 | 50 |
| The same, during training | | 40–42 | **43–55** | 50 |
