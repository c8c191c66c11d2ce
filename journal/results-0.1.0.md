# Results of release 0.1.0

These are the results as the manual of release 0.1.0 stated them. That release had device protocol 1, which sent a whole
slate of about 18 KB in each sync, and feature schema 1, which had no library. Commands and page names are those of
that release. [docs/results.md](../docs/results.md) has the current results.

## Performance

Unless stated otherwise, figures are from a 32-core AMD EPYC virtual machine with Python 3.11, OpenSSL 3.0, an
open-file limit of 20,000, traffic on loopback, and a synthetic catalog of 1,000,000 items. A slate has at least
300 items and about 17.6 KB with titles and image URLs. The benchmarks need Linux; run them from the repository
root with `.venv/bin/python`.

scale-run.md has the run of whole simulated devices on separate machines, and
aggregation.md the figures for uploads.

### Devices per server core

Each row gives the range of four runs on an otherwise idle machine. All eight passed.

| Connections | Devices per core | Nodes x cores | Slate p50 | p99 | p99.9 | Worst p99 of a 10 s window | Adoption p99 | Cores busy before, after the loss |
|---|--:|---|--:|--:|--:|--:|--:|---|
| TLS, one for each device | **47,000** | 8 x 1 | 2.1-2.7 ms | 50-68 ms | 78-210 ms | 74-232 ms | 68 s | 54-64%, 75-82% |
| Pooled plaintext, behind a load balancer whose cores are not counted | **125,000** | 4 x 2 | 1.2-1.4 ms | 43-84 ms | 281-905 ms | 304-887 ms | 68 s | 45-47%, 61-64% |

```
python -m benchmarks.devices_per_core --nodes 8 --cores-per-node 1 --ramp-seconds 220 --seconds 180
python -m benchmarks.devices_per_core --pooled --devices-per-core 125000 --ramp-seconds 80 --seconds 175
```

- With TLS, no 10 s window had a p99 above 48 ms while the new feature space was built and installed. After the
  loss, the p99 is the devices' hedging delay. One run at 54,000 failed, with a p99 of 134 ms.
- With four nodes a loss takes a quarter of the cores. On 4 x 2 cores with TLS, one run passed at 36,000
  (`--devices-per-core 36000 --ramp-seconds 115 --seconds 170`) and one failed at 47,000.
- The pooled figure is a lower bound. The generator's own lag, which counts toward latency, has a p99 of 99 to
  204 ms there, and at 150,000 the generator saturates its 24 cores.

Method:

- Every process of every node runs on the counted cores, etcd included. So does the re-encoding of the catalog,
  at idle priority.
- The load is open loop. A device syncs every 60 s and uploads once in a session of 250 s on average. 10% start
  with an empty cache, and 60% have orders, drawn by Zipf's law.
- The devices use the SDK's transport, hedging and backoff, but do not rank or train. So this measures serving,
  and not the share of tiles that are fresh and re-ranked.
- Every response is checked: checksums, matching tags, version order, 300 distinct items and valid outcomes.
- A new feature space is published under load. Five seconds later one node, which holds an etcd member and an
  aggregator, is paused for good without closing its connections.
- Latency runs from the time a sync was due, and includes connecting, refusals and retries. A run passes with a
  slate p99 of at most 100 ms, adoption by 99% of devices within 120 s, and no wrong answer.

### Whole devices on one host

`splitrank simulate workloads/headline.toml` holds 36,000 scrolling devices on three 1-core nodes through a feature
space change and the loss of a machine. 0.5% of the sessions rank and train, and the checker reads the history. This
is a fixed load of 12,000 devices a core, which keeps the cores 40% busy. One run:

| Slate p50, p99, p99.9 | Adoption p99 | Valid tiles | Recovery of slates, of uploads | Violations, unresolved uploads |
|---|--:|--:|---|---|
| 4, 31, 106 ms | 69 s | over 99.9% | 0 s, 1 s | 0, 0 |

### Catalog size

A whole sync costs **1.09 times** as much with 10 million items as with 1 million. `python -m benchmarks.catalog_sizes`
runs two single-node clusters on one core and measures them alternately, three times each, in about eight minutes.

| | 1M items | 10M items |
|---|--:|--:|
| Slates per CPU second, median and range | 11,550 (11,345 to 11,568) | 10,642 (10,291 to 10,742) |
| Memory under load (proportional set size, etcd included) | 251 MiB | 989 MiB |
| Data directory: the store and the cached index | 273 MiB | 2,669 MiB |
| Start after SIGKILL until ready, with the data directory in the page cache | 1.8 to 1.9 s | 2.4 to 2.7 s |

catalog.md has the import time, the size in the store, and the load time on an empty disk.

### Against other servers

Rates per server CPU second, on plaintext keep-alive connections. Each is the median and range of three
alternating rounds on an otherwise idle machine. `make bench` installs the peers, repeats the measurement, and
writes latest.json, in about seven minutes from a fresh checkout.

| Job | SplitRank | Peer | Ratio | Target |
|---|--:|---|--:|---|
| Personalized slate | 11,191 (11,018 to 11,227) | FastAPI with Faiss IVF: 2,126 (2,073 to 2,198) | 5.3 | 5 |
| The same bytes | | nginx, one static file by `sendfile`: 52,926 (48,018 to 54,566) | 0.21 | 0.25, **missed** |
| Upload saved on three replicas and folded | 8,296 (7,677 to 8,595) | Flower, in memory: 1,314 (1,291 to 1,384) | 6.3 | 5 |

These are from a Zen 3 processor. The slate ratios differ between machines: see
[journal/measurement-runs.md](measurement-runs.md).

wrk sends the syncs of 200,000 devices to a whole node on one core. Sampled responses are verified, and compared
with those of an idle server. The FastAPI peer checks the same tokens, runs on uvloop and httptools, probes 4 of
1,024 lists, and returns pre-encoded rows of the same total size.

`benchmarks/BASELINE` already contains most of the serving optimizations. In three alternating runs of
`python -m benchmarks.slates`, with other cores busy, the current code gave 11,026 (10,070 to 11,246) slates per CPU
second and the baseline 9,852 (9,290 to 10,984). The ranges overlap, so the ratio of 1.12 is not an established gain.
[journal/devices-per-core.md](devices-per-core.md) has the gain of each earlier step.

### Overload

`python -m benchmarks.overload --items 100000` finds the capacity of one core for new TLS sessions, 1,100 to 1,650 a
second. It then offers three times that for 20 s, while 10% of devices retry every 100 ms. Five runs on two shared hosts:

| | Median | Range | Target |
|---|--:|--:|---|
| Mean goodput, as a share of capacity | 85% | 63% to 100% | 90%: met in two runs |
| The same, corrected for the core's changing speed | 88% | 72% to 97% | |
| Time until new requests have a p99 of 100 ms again | 21 s | 13 to 73 s | 20 s: met in two runs |
| First slates during the overload, p99 | 103 ms | 91 to 415 ms | |
| Syncs of devices with a slate during the overload, p50 | 35 s | 26 to 52 s | |
| Memory growth | 2% | 2% to 3% | |

The hosts' cores vary in speed by a factor of two, so a run whose capacity was measured at a fast moment is overloaded
by more than three times. Refused devices rank from their caches and return over the next two minutes.

With whole devices, `splitrank simulate workloads/overload.toml` recovered in 18, 19 and 23 s in three runs, so one failed
its bound of 20 s. 99% of tiles were valid. In two runs, 7 to 8% of the uploads had not been delivered when the run ended.

When 25,000 devices ask at the same instant after a release (`--scenario sync-all --devices 25000 --workers 3`, one
run), none is refused: p50 is 1.6 s and p99 3.2 s, service is normal after 4 s, and memory grows by 20%.

### Scaling

Capacity grows linearly from 3 to 16 machines, within the resolution of the measurement. Sixteen machines served
125,000 devices each, as many as the best clusters of three. No cluster of three served 140,000, so 16 machines
reach **at least 89% of linear**.

| Devices a machine | Slate p99 of five clusters of 3 | Slate p99 of one cluster of 16 |
|--:|---|---|
| 100,000 | **28**, **33**, **43**, 150, 244 ms | not run |
| 125,000 | **53**, **69**, 188, 419, 651 ms | **57 ms**: 2,000,000 devices, 37,800 slates and 8,000 uploads a second |
| 140,000 | 196, 208, 326, 1,116, 6,234 ms | 2,271 ms, and half of the uploads unacknowledged |

Bold figures are within the bound of 100 ms. Each is one run of 45 s at commit 593c4b5, without a release or a machine
loss. The same 2-core cloud machines formed both sizes. Their speeds differ by up to a factor of 2, and a user-space
network tunnel took about half of their busy time. Connections were pooled, as behind a load balancer whose cores are
not counted, and the catalog had 100,000 items. Thirty other machines of 4 cores shared the load:

```
splitrank cluster init HOSTS... --set gateway.tls_enabled=false --set gateway.worker_count=2
python -m benchmarks.remote_load import --config node.toml --items 100000
python -m benchmarks.remote_load run --config node.toml --items 100000 --devices N --seed I --start-time T --output I.pickle
python -m benchmarks.remote_load report *.pickle
```

The store's load grows with the number of nodes, so under load its members take a lower weight.
The default four shards need not grow with the cluster. Beyond capacity, uploads are refused first, and hedges and
retries keep latency at seconds: use the balancer to limit the load.
[journal/scaling.md](scaling.md) has the earlier collapse and its cause.

### Sizing

| Resource | Allow |
|---|---|
| Cores, TLS to each device | One for 47,000 scrolling devices on eight machines, or for 36,000 on four |
| Cores, behind a TLS-terminating load balancer | One for 125,000, and the balancer's own |
| Memory | 1.25 GiB for each core with TLS, 256 MiB without; plus the upload index |
| Network | 2.7 kbit/s out for each scrolling device, or 8 Gbit/s for 3 million |
| Open files | One for each connected device; the generated systemd unit allows a million |

- Size for the loss of one machine: the others take its devices, and one handshake for each, within a minute.
- A new connection costs as much as four to six syncs. If a network in front drops connections that are idle for
  under 75 s, every sync pays for one.
- Move traffic to a new cluster over five minutes or more. Faster, the handshakes exceed the steady load several
  times, and admission control delays devices.
- Measure on your own network. Cloud machines whose traffic passed through a user-space tunnel held
  far fewer. `python -m benchmarks.remote_load` runs the same load from other machines.

## Three million devices

SplitRank held **3,016,000 simultaneously scrolling devices**, each on its own TLS connection, through a feature
space change and the loss of a server machine. Every device was well served and no promise was broken. It took
**160 server cores, or 18,800 devices per core**. The design target of 64 cores (47,000 per core) was missed by a
factor of 2.5 on these machines.

![Slate latency and throughput through the release](scale-run-0.1.0.svg)

### Result

One run of `workloads/three-million.toml` at commit 593c4b5, over 240 s of real time after a warm-up of 280 s. The
catalog had 1M items and changed every second. Its re-encoding began at 5 s, and the new feature space was published
at 74 s. At 90 s, while devices were adopting it, a machine with a gateway and an etcd member was destroyed. It held
half of a normal share of the devices, or 1.3%, and neither the etcd leader nor an active aggregator. The full
report is `benchmarks/scale/report.json` of release 0.1.0.

| Metric | Measured | Bound |
|---|--:|--:|
| Safety violations, and unresolved uploads, of 2,992,809 acknowledged | 0, 0 | 0 |
| Online tiles fresh, unrepeated and re-ranked | 99.95% | at least 97% |
| Tiles in server order | 0 | at most 1% |
| Slate latency: p50, p99, p99.9 | 8, 57, 139 ms | p99 at most 100 ms |
| Adoption of the release, p99 | 69 s | at most 120 s |
| Upload acknowledgment, p99 | 0.79 s | |
| Recovery after the loss: slates, uploads | 0 s, 0 s | |
| Lift over server order, and over popularity order | 1.96, 2.23 | |
| Simulator lag, p99, which counts toward latency | 5.4 ms | |

Slate p99 rose during the last 40 s, to 111 ms in the final second, for a reason that is not known.

Event to new order had a p99 of 16 ms, above the 10 ms target. That figure is CPU time on the loaded simulator
machines, multiplied by 4 for the fifth of devices that are slow; device-sdk.md has the benchmark.

| Load | |
|---|--:|
| Devices scrolling, at the least | 3,014,625 |
| Distinct devices, warm-up included | 6,423,255 |
| Sessions with the full re-ranker and trainer | 0.5%, about 15,000 at a time |
| Open connections on the servers, their own included | 3.06 million |
| New sessions, each with a full TLS handshake | 12,200 a second |
| Slates of at least 300 items | 56,300 a second |
| Bytes that devices received, without TLS and TCP overhead | 255 GB, 18.9 KB for each slate |
| Sent by the servers | 8.8 Gbit/s |

The other sessions were light clients: the real protocol client, without ranking. Of
3,338,272 trained uploads, 345,463 were not acknowledged; an upload that was trained in the old feature space and is
sent after the release is refused as stale.

### Machines

| Role | Machines | Cores each | Memory each |
|---|--:|--:|--:|
| Servers | 40 | 4 | 16 GiB |
| Simulators, with 4 processes and about 15,900 devices each | 190 | 4 | 16 GiB |

All were cloud VMs whose processors differ in speed by up to a factor of 2. The configuration was that of
`cluster init`, which then gave the five etcd members a weight of 0.5, with two changes:
`gateway.worker_count = 5`, and a weight of 0.7 for the server that also ran the re-encoding, which was chosen as
one of the fastest. Each other server held about 82,000 devices.

The VMs reach each other through user-space tunnels that run on their own cores, with a round trip of about 3 ms.
`benchmarks/scale/monitor.py` measured the 39 surviving servers:

| Work | Mean busy cores |
|---|--:|
| Gateways | 46.3 |
| etcd | 2.0 |
| Aggregators, control processes and batch jobs | 2.1 |
| The network tunnels | 38.4 |
| Other | 3.1 |
| Total, of 156 | 91.9 |

They used 91 GiB of memory in all, and the busiest averaged 3.2 cores. SplitRank's own processes were busy for 50
cores. The size comes from two runs at a tenth of it, in which 80,000 devices on a server passed and 100,000 failed.

### Behind a load balancer

With **pooled plaintext connections**, as behind a TLS-terminating load balancer whose cores are not counted, three
2-core VMs held 119,500 devices, or **19,900 per core**, through the same workload (`--pooled`, one run on earlier
code). One of the three was destroyed just before the new space was published. Slate p99 was 52 ms, adoption p99 72 s
and valid tiles 99.94%, with no violation. The two survivors were 73% busy, and their gateways used 0.6 cores each.
The design target is 125,000 per core. performance.md has the current pooled capacity
without a release.

### Repeating it

Create the cluster with `splitrank cluster init HOSTS... --set gateway.worker_count=5`, set the weight above,
then follow On many machines with `workloads/three-million.toml`,
`--role I/190 --processes 4`, and destroy the second server 90 s after the start time. The fragments total 25 MB.

```console
$ python benchmarks/scale/plot.py benchmarks/scale/report.json docs/images/scale-run.svg
```

## Uploads

All figures are from a 32-core AMD EPYC virtual machine with Python 3.11 and etcd 3.4.23, with three nodes on
loopback and a model of 160 weights. Each is the median of three runs, with the range in parentheses.

### Throughput and latency

The load is open loop, over pooled plaintext connections, for 10 s on an otherwise idle machine. Every upload
comes from a new device, 30% are on one of 49 older versions, and 5% of the requests are replays, which are not
counted as uploads. Traffic between nodes uses mutual TLS. CPU time covers every server process up to the
version that holds the last upload. The run fails unless each receipt is counted exactly once and the audit
passes.

| | 12,000 requests/s | 55,000 requests/s, with 1,000 slates/s |
|---|--:|--:|
| Cores and gateway workers for each node | 1 and 1 | 4 and 3 |
| Uploads per server CPU second | 8,194 (7,644 to 8,291) | 9,715 (9,287 to 10,258), slates included |
| CPU µs per upload: gateway, aggregator, etcd, other | 75, 19, 21, 7 | 82, 9, 10, 2 |
| Acknowledgment p50 | 107 ms | 112 ms |
| Acknowledgment p99 | 183 ms (179 to 186) | 200 ms (192 to 210) |
| Acknowledgment p99.9 | 239 ms (208 to 257) | 267 ms (265 to 281) |
| Refusals | 0 | 0 |
| Slate p99 before and during the uploads | | 4.0 and 6.5 ms |

```
python -m benchmarks.uploads --seconds 10
python -m benchmarks.uploads --seconds 10 --rate 55000 --cores 4 --workers 3 --scrolling 60000
```

Flower 1.42 (`start_server`, FedAvg, 16 clients on plaintext gRPC streams, the same 160 weights, nothing durable
or deduplicated) handled 1,332 (1,308 to 1,371) updates per server CPU second in the same runs, so the ratio at
12,000 requests/s is 6.2 (5.6 to 6.3). Flower's figure includes sending the model to each client, which
SplitRank does in a sync. The peer is `benchmarks/peers/flower.py`; `make bench` runs both.

### Failover

With the preferred node of two of the four shards stopped by SIGSTOP, its etcd member included, the slowest
acknowledgment at 2,000 requests/s took 2.3 to 2.4 s in three runs, and nothing was refused. The machine was shared.

```
python -m benchmarks.uploads --rate 2000 --pause-node
```

### Two days of uploads

At 80 million uploads a day the logs hold 160 million. One of the four shards was measured at its full size of
40 million; the cluster's totals are extrapolated from it. CPU time covers the aggregator and three etcd
members, not the gateway. The machine was shared.

| | One shard, measured | Four shards, extrapolated |
|---|--:|--:|
| CPU µs per appended upload, empty log | 31.8 (29.8 to 32.8) | |
| The same with 40 million uploads | 34.8 (32.3 to 36.8), or 1.09 times | |
| Index memory, on each of two nodes | 1.7 GiB | 6.8 GiB, twice |
| Store size, on each member | 1.5 GiB | 6.0 GiB |
| Rebuild from the store | 24 s (23 to 27) | The same, on separate nodes |
| Fold of five peak minutes (900,000 uploads a shard) | 0.09 s | 0.4 s |
| Audit of that version | 3.1 s (2.8 to 3.7) | 12 s |

```
python -m benchmarks.upload_log --uploads 40000000
```

### Sizing

- Four shards suffice for 3 million scrolling devices: a burst of 55,000 requests/s takes half a core in all
  aggregators together. Each further shard adds about 7 appends a second, or 5% of a core. With 8 nodes or
  more, no node keeps two shards warm.
- Allow 44 bytes of memory on two nodes, and 40 bytes on each store member, for each upload of two days. The
  index can briefly hold up to 8 million expired uploads more.
- 6.0 GiB is above 70% of one group's default quota of 8 GiB. From about 60 million uploads a day, create the
  cluster with `store.log_group_count = 2`.

## Faults

This section was measured on release 0.1.0. In 961 faults over 27 seeds and 9.6 million acknowledged uploads, the checker found no upload lost,
counted twice or unresolved, no version lost or reordered, and no mismatched re-rank. No run needed the override.

| Runs | Seeds | Faults | Acknowledged uploads | Violations |
|---|--:|--:|--:|--:|
| Each cluster on one shared 32-core VM, seeds 121 to 137 | 17 | 545 | 6,059,484 | 0 |
| The same, seeds 101 to 103, 106 to 108 and 111 to 113 | 9 | 296 | 3,007,352 | 0 |
| Four clusters of three separate 2-core VMs, with TLS | 1 | 4 × 30 | 518,900 | 0 |

The single-host runs use this command, as root on Linux, with etcd 3.4.23 on AMD EPYC. Three used `--machines 5`,
and three a time scale of 720, at which uploads expire.

```sh
python -m benchmarks.fault_campaign --seeds 121 122 123 --seconds 400 --time-scale 20 --uploads 1100 --directory campaign
```

It draws overlapping kills, pauses, power losses, partitions (one way too), full and slow disks, clock steps,
rolling restarts, and lost, empty and old disks, many of them just after an acknowledgment or during a
publication. Each run also has a feature space change, a bad version and a rollback, with lost responses, duplicates
and killed apps. `make test` runs half a minute of it. The simulator fell behind its schedule in these runs, so they
are evidence of safety and not of latency.

On the separate machines, each cluster got the campaign's traffic (seed 31, 480 s, 300 uploads a second, time scale 20)
with `--role`, and the same 30 faults: 10 power losses that dropped unsynchronized
writes (3 of them on all machines at once), 8 partitions (3 one way), 5 pauses, 2 kills, 3 slow disks, a lossy link
and a destroyed machine. Two nodes came back with an empty disk, and one with an old disk while the only other holder
of its writes was down. The destroyed machine's replacement started after the load had ended, and voted 7 to 13 s later.

### Silent loss of a machine

`workloads/machine-loss.toml` with `--role`: 6,000 devices on a
4-core VM, and three 2-core VMs, one of which had all its packets dropped. That one was the preferred aggregator of two
of the four shards. Recovery is the checker's, and no run had a violation or an unresolved upload.

| The lost machine's etcd member | Leader (3 runs) | Follower (1 run) | Target |
|---|--:|--:|--:|
| Upload recovery | 1.8 to 2.9 s | 1.9 s | 5 s |
| Slowest acknowledgment | 3.7 to 3.9 s | 3.9 s | |
| Slate recovery | 0 s | 0 s | 2 s |
| Slate p99 of a second, median before the loss | 24 to 42 ms | 37 ms | |
| The same in the 45 s after it | 47 to 71 ms | 58 ms | |

Latency is within the checker's normal range, but not unchanged, for about 70 s: each device of the lost machine
hedges once. Upload p99 is 1.15 s instead of 0.65 s in that time. The VMs' processors differ by up to a factor of 2.

### Loss of the quorum

| Scenario | Result | Command |
|---|---|---|
| No quorum for 5 minutes, on one shared host | 99.9% of tiles valid and slate p99 37 ms; all 5,378 uploads counted; normal 2 s after the repair | `splitrank simulate workloads/store-outage.toml` |

## Simulated shoppers

The figures in the rest of this page are those of feature schema 1, which had no library. Their NDCG is among 300 candidates
that always include the target.

The experiments below record sessions on a catalog of 200,000 items, and replay them with fresh noise in buffers of 1,000.
**Lift** is the expected tap rate of the viewport that a version would choose in held-out states, over that of version 1.
**Gain** is lift minus 1, averaged over the last 20 versions. Each cell has seeds 1, 2, 3.

### Late deltas

`python -m benchmarks.learning.late_deltas --users 600`. The gain after 60 versions, as a fraction of that with no delay.
"Hours late" is a median lag of 12 versions with a heavy tail. Half of the late cohort's interests differ from the others'.

| Late share | **Weighted by lag** (shipped) | Blind average of deltas | Blind average of weights | Dropping late deltas |
|---|--:|--:|--:|--:|
| 30% at N-3 | 0.94, 0.98, 0.96 | 0.97, 1.00, 0.97 | 0.89, 0.98, 0.91 | 0.90, 0.95, 0.95 |
| 90% at N-3 | 0.88, 0.92, 0.95 | 0.98, 0.95, 0.97 | 0.68, 0.84, 0.85 | 0.57, 0.62, 0.76 |
| 30% hours late | 0.91, 1.01, 1.03 | 0.97, 1.02, 1.07 | 0.69, 0.80, 0.79 | 0.88, 0.99, 1.03 |
| 90% hours late | 0.83, 0.92, 0.91 | 0.93, 0.93, 0.81 | 0.40, 0.52, 0.50 | 0.57, 0.70, 0.72 |
| 30% hours late, preferences change | 1.02, 0.92, 0.98 | 1.04, 0.95, 1.02 | 0.89, 0.76, 0.86 | 0.99, 0.89, 0.93 |
| Worst loss from one version to the next | 0.9% | 4.7% | 2.3% | 1.0% |

With 30% late, the shipped rule keeps 96 to 98% of the gain on average. With 90% late it keeps about 90%, because its steps
are smaller. The late cohort's lift is 1.06 to 1.15 in every run. Blind averaging of deltas ends as high or higher, but
oscillates when most of a buffer is late. With no delay, the worst loss between versions is 0.6% on two seeds and 1.3% on the third.

### Poisoning

`python -m benchmarks.learning.poisoning`. The fraction of the gain that is left when 5% of uploads are the valid payload
best aligned with an attack. The attackers collude and add no noise.

| Attack | Codebook | Gaussian |
|---|--:|---|
| Inverted deltas | 0.89, 0.93, 1.05 | The model is destroyed: lift 0.12 to 0.15 |
| Toward version 1 | 0.80, 0.85, 0.91 | Lift 0.12 to 0.23 |
| The steepest loss, from the simulator's hidden preferences | 0.71, 0.70, 0.62 | Not measured |

A coordinated attack therefore costs up to 38% of the gain, although the model stays better than version 1. Do not use the
Gaussian mechanism where clients may be hostile.

### Long runs

`python -m benchmarks.learning.long_run`.

| Versions | Mean lift | Worst loss between versions | Distance of the weights from version 1 |
|---|--:|--:|--:|
| 2-501 | 1.099, 1.082, 1.120 | 1.3% | 3.2, 3.1, 3.0 |
| 502-1,001 | 1.091, 1.080, 1.119 | 0.5% | 4.2, 4.1, 4.0 |
| 1,002-1,501 | 1.088, 1.079, 1.119 | 0.6% | 4.8, 4.8, 4.4 |
| 1,502-2,001 | 1.086, 1.078, 1.119 | 0.7% | 5.1, 5.1, 4.8 |
| 2,002-2,501 | 1.090, 1.077, 1.118 | 0.5% | 5.2, 5.2, 4.9 |
| 2,502-3,001 | 1.088, 1.078, 1.117 | 0.6% | 5.2, 5.4, 5.0 |

### Private quality signal

`python -m benchmarks.learning.quality_signal`, with 100 reports per version. In 3 x 1,000 healthy versions there was no
alert, and the evidence reached at most 14% of the threshold. Every defect below raised an alert that named a healthy version.
The lost lift is measured on whole sessions against server order, to within about 5 points.

| Defect | Lift lost | Reports until the alert |
|---|--:|--:|
| Noise of 0.1 on every weight | 11%, 8%, 1% | 300, 200, 200 |
| Noise of 0.2 on every weight | 35%, 20%, 19% | 100, 200, 100 |
| Interest weights halved | 15%, 17%, 14% | 100, 200, 100 |
| Skip weights zero | 27%, 19%, 26% | 300, 500, 300 |
| All weights x 0.3 | 28%, 33%, 28% | 100, 100, 100 |

The signal also fires on a version that predicts clearly worse but loses little lift. It has not been measured on real sessions.

## Randomizers

`python -m benchmarks.learning.mechanisms CATALOG EVENTS`, on `uci_clothing`; ranges over 3 seeds. The variance is per coordinate, for one upload of a unit vector.

| Epsilon | Mechanism | Bytes | Variance | NDCG@10 after 2,000 uploads | After 19,220 |
|--:|---|--:|--:|--:|--:|
| 2 | Codebook | 1 | 2.07 | 0.286-0.295 | 0.300-0.303 |
| 2 | Gaussian | 162 | 28.2 | 0.250-0.285 | 0.295-0.300 |
| 4 | Codebook | 1 | 0.53 | 0.269-0.290 | 0.300-0.303 |
| 4 | Gaussian | 162 | 7.80 | 0.272-0.289 | 0.299-0.301 |
| 8 | Codebook | 1 | 0.147 | 0.287-0.290 | 0.300 |
| 8 | Gaussian | 162 | 2.24 | 0.285-0.291 | 0.301-0.302 |

The codebook has 14 to 15 times less variance. This log needs only a few large weights, so the difference shows only at
epsilon 2. On the simulated shoppers at epsilon 4, the lift is 1.10, 1.08, 1.11 with the codebook and 1.07, 1.05, 1.09 with Gaussian noise.

`python -m benchmarks.learning.privacy_audit` bounds epsilon from below, at 99.9% confidence, from the payloads of two worst-case inputs:

| Randomizer, declared as epsilon 4 | Lower bound |
|---|--:|
| Codebook | 3.95 |
| Comparison | 3.94 |
| Gaussian | 1.39 |
| Codebook weakened to 4.2 | 4.12: caught |
| Gaussian weakened to 16 | 4.53: caught |

## Store failover

With the leader suspended, the next commit succeeded after 1.2 to 1.8 s (10 runs of
`python benchmarks/store_failover.py`; etcd 3.4.23, three members on one shared 32-core AMD EPYC VM).
