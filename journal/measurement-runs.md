# Measurement runs on an idle machine

Earlier figures were single runs, or came from a host that ran tests at the same time. These runs repeat them on
fresh 32-vCPU virtual machines, a new one for each series. The machines whose processor I recorded were Zen 3. Other
tenants share their hosts. Every run is listed.

## `make bench` from a fresh checkout

The machine had no etcd, nginx or wrk. The Makefile installed all three and both environments without a change.

| Commit | Machine | Slates per CPU second | FastAPI with Faiss | nginx | Ratios: Faiss, nginx, Flower |
|---|---|--:|--:|--:|---|
| before 1e7d19e, the module without `make` | development host (Zen 5), load average 46 | 17,970 | 2,162 | 57,308 | 8.3, 0.31, 5.9 |
| 76a4d02 | idle | 11,364 | 2,113 | 47,869 | 5.4, 0.24, 5.7 |
| 260ec63 | idle | 11,191 | 2,126 | 52,926 | 5.3, 0.21, 6.3 |

I expected an idle machine to raise the rate. It fell by a third, and the target of 0.25 of nginx is missed.

- The generator is not the cause: the rate is per server CPU second, and the same wrk drives nginx four times as fast.
- I suspected the environment, pip against uv. Both hold the same package versions and interpreter. On the busy
  development host they gave 15,200 to 21,500 and 16,700 to 25,500, so neither reproduces 11,000.
- That leaves the processor, which I did not confirm with a profile. The first row also flatters SplitRank if the
  busy host slowed the peers more than it slowed SplitRank.
- Polling SQLite five times less often, between the last two rows, was expected to gain 8%. It does not show.

The manual now quotes the idle machine. Meeting the target there needs 76 µs a slate, against 89.

Against `benchmarks/BASELINE`, alternately, with a simulation and an overload run on other cores:

| Run | 10ab08b | 260ec63 |
|--:|--:|--:|
| 1 | 9,852 | 11,246 |
| 2 | 10,984 | 10,070 |
| 3 | 9,290 | 11,026 |

## 10 million items

Building a slate costs 1.01 times as much as with 1 million, but that omits the rest of a request, such as
the cache misses of sending it. A whole request costs 1.085 times as much (76a4d02). The two
nodes alternate on one core, so that a drift of the machine's speed affects both. A simulation ran on other cores
during the import.

## Pooled connections, 4 x 2 cores

The first four runs are of 31c0597, and the last of 13a6cbc, which has the new admission control.

| Devices a core | Busy before, after the loss | Slate p99 | Worst 10 s | Generator lag p99 | Verdict |
|--:|---|--:|--:|--:|---|
| 125,000 | 47%, 62% | 47 ms | 787 ms | 204 ms | passed |
| 125,000 | 45%, 61% | 43 ms | 419 ms | 99 ms | passed |
| 125,000 | 46%, 61% | 43 ms | 304 ms | 113 ms | passed |
| 150,000 | 23%, 8% | none | none | 11.7 s | failed |
| 125,000 | 46%, 64% | 84 ms | 887 ms | 196 ms | passed |

The failure is the generator's: all its 24 processes were at 100% of a core while the servers were nearly idle.
Its requests timed out in its own event loops, and their retries sustained the lag. So 150,000 is unmeasured.

## TLS, 47,000 devices a core, 8 x 1 cores

Old and new alternated, each with its own generator. The new commit has gateways that list themselves (fewer
handshakes), a heap on huge pages, less polling and the new admission control. These runs do not separate their gains.

| Commit | Busy before, after the loss | Slate p99 | Worst 10 s | Adoption p99 | Wait for the host's CPUs, all vCPUs | Verdict |
|---|---|--:|--:|--:|--:|---|
| 1e7d19e | 65%, 100% | 7,389 ms | 17,814 ms | 73 s | 52 s | failed |
| 5de1afc | 54%, 76% | 68 ms | 232 ms | 68 s | 4 s | passed |
| 1e7d19e | 94%, 85% | 148 ms | 869 ms | 71 s | 6 s | failed |
| 5de1afc | 55%, 75% | 50 ms | 77 ms | 68 s | 28 s | passed |
| 1e7d19e | 63%, 78% | 52 ms | 74 ms | 71 s | 11 s | passed |
| 5de1afc | 56%, 75% | 50 ms | 74 ms | 68 s | 10 s | passed |

The single passing run that the manual used to quote for the old code did not reproduce: it passes one time in three.
The generator's lag stayed below 9 ms, so both failures are saturation of the servers, the first on a contended
host. Against the old code's best run, the new code needs 13% less CPU before the loss and 4% less after it.

Two more runs, of 13a6cbc on another machine, with `--seconds 185`:

| Devices a core | Busy before, after the loss | Slate p99 | Worst 10 s | Wait for the host's CPUs | Verdict |
|--:|---|--:|--:|--:|---|
| 54,000, `--ramp-seconds 250` | 80%, not reached | 134 ms | 172 ms | 530 s | failed |
| 47,000 | 64%, 82% | 55 ms | 77 ms | 10 s | passed |

At 54,000 the re-encoding, at idle priority, took 189 s instead of about 80, and the release came after the end of
the load. The generator's lag was 11 ms, so the limit was on the servers' side. Two things confound the run: the host
was contended, and the descriptor limit forces a fourth worker on each core. It was not repeated, and 60,000 was not tried.

## `workloads/headline.toml`

| Commit | Slate p99 | Worst window | Upload recovery | Busy server cores | Verdict |
|---|--:|--:|--:|--:|---|
| 76a4d02 | 28 ms | 111 ms | 54 s | 1.16 of 3 | passed |
| 260ec63 | 31 ms | 183 ms | 1 s | 1.20 of 3 | passed |

The workload has no bound on upload recovery, so the first run passed despite its 54 s. Between the runs both the
failover of uploads and the metric's baseline changed ([machine-loss.md](machine-loss.md)). The p99 of upload
acknowledgments over the whole run, injected network faults included, was 7.8 s in both.
