# Trying workloads that the simulator had not seen

## The problem

The shipped workloads were written together with the simulator, so they share its blind spots. Fourteen more were written from the
workload format alone: an evening peak on poor networks, a subway, a release surge with a lost machine, a crash storm, catalog churn,
bad clients, late deltas, 1M items, one, two and five machines, 1 to 5,000 categories, and time scales from 1 to 300. None found a safety
violation. Unless stated, each figure is one run on a shared 32-core host with a load average of 35 to 55, so latencies are upper bounds.

## Defects

| Symptom | Cause | Change |
|---|---|---|
| Slate and acknowledgment p99 of 10 s or infinite after a lost machine, with 2% loss | A request had three attempts in all. A connect that was cancelled at once and a connect to the dead machine used up two, so one lost packet meant the 10 s timeout. A retry after backoff was never hedged | The limit is three *open* attempts, and a silent connect gives way |
| Set-up hung on one machine with any disk fault | The node's SQLite file was on a private mount, and the operator wrote to the directory beneath it | The operator shares the mount, and closes its files for a power loss |
| No report after a second fault within 20 s of a lost machine | The store waits for an operator, by design | The harness runs the documented override in the drain, and records it |
| `upload_included_fraction` 0.70 to 0.84 | Every session trained and uploaded in the first 3 s of the drain, which saturated the simulator | Sessions that the drain cuts short do not train: 0.998 to 1 |
| `feed_lift` 0.98 after the hottest items were removed | The popularity baseline went on showing them | It shows listed items only |
| `empty_feed_fraction` 0.23 on a small catalog | A returning device started with one slate instead of a pool, and the privacy pairs' accelerated members gave tile samples | A whole pool: 0.12. Those members are now left out as well |
| `rerank_p99_ms` 13 to 26 at a slow-device factor of 8 | Wall time multiplied the host's preemptions by 8 | Thread CPU time: about 11 |
| `upload_ack_p99_s` 16 after an overload of 3 s | Every shed upload was told to wait 10 s | The gateway asks for a shorter wait; not measured again here |
| `fraction` on a server fault, `period_s` on a kill | Accepted and ignored | The first selects machines; the second is listed as not exercised |

Two guesses were wrong. A longer drain was built for the fourth row, and dropped: the burst itself was the artifact. Going on to the
report without a last publication did not fix the third, because gateways serve no latest manifest while the store is down.

## A second set

Eleven more workloads took the knobs to their ends: 1 to 5 machines, 1 to 30,000 items, more categories than items, time scales from 0.5
to 8,640, no warm-up or drain, every fraction at 1, and triggers on releases. Each figure is one run on four cores of a shared host. The
servers broke no promise. These defects were in the harness and the checker, and all but the last made a result look worse than it was.

| Symptom | Cause | Change |
|---|---|---|
| 40 violations of S4 and P2 after `item_removal` of the whole catalog | An empty slate was always a violation | It is correct at exactly those catalog revisions that list no item |
| `adoption_p99_s` and `rollback_p99_s` infinite in a 45 s run at real time | Without a bound, a device counted as infinite after half the run, which was less than its sync interval. Rollback ignored its own bound | At least two sync intervals, and each metric uses its own bound |
| `recovery_s` 32 with 10% slow readers | An upload's window latency included the stall that the harness had injected | Left out, as for slates |
| None seen; found while reading that code | A slate that arrived despite a stall, a reordering or a lost hedge did not complete its sync. The next sync counted as a retry, and after a refusal the sync could count as infinite | Only a corrupted slate leaves its sync open |
| `recovery_s` infinite after a fault near the end | No upload started afterwards, so no block was normal | That disturbance gives no upload sample |
| `slate_age_p99_sim_s` 174 at a time scale of 240 | The age ran from the connect, two round trips before the request | From the request: 125. The second run also had less generator lag (5 ms against 56), so this is not the change's own gain |
| No report after the permanent loss of two machines of three | The store can never commit again, so the drain cannot publish | The second loss is listed as not exercised |
| `feed_lift` 33 after a mass removal | The popularity baseline had no tiles left, and the feed had inserted ones | Equal numbers of tiles are compared |

At a time scale of 240, 96% of tiles were then valid and 3% were empty. A first slate takes three round trips, which at that scale is a
sixth of a mean session.

### Review of these changes

A separate reading compared each change with the definitions of the metrics. One was too lenient: with no upload after a disturbance,
`recovery_s` passed on slates alone, even if uploads had ceased or an earlier one was never acknowledged. It is now infinite again, unless
the earlier rate predicts fewer than five uploads; then it ends with the last acknowledgment. An infinite upload p99 before the
disturbance also passed, and no longer does. The other changes stand, with these limits:

- A device's wait after overload precedes an upload's first attempt, so `upload_recovery_s` omits it. `upload_ack_p99_s` did too, and now counts it.
- The drain cuts backoff short every 5 s. `upload_included_fraction` thus shows that held uploads are kept, but not how soon they leave.
- A postponed sync counts in the window in which it was due, so `recovery_s` can be shorter than that device's wait.
- Pooled runs assume a load balancer with 128 connections for each simulator process, gateway port and path. It queues the excess, so
  such a run does not test the gateway's own admission control under overload.

## The event path

With a thousand devices in a process, every re-rank runs on cold caches, and takes twice the time of a hot loop. The profile is flat, at
about 150 numpy calls. Four were avoidable: a masked `any`, boolean indexes on a nested record type, unpacking nibbles by arithmetic, and
recomputing the skip attention. With 8 MB overwritten between events, three alternating runs gave a median of 0.61 to 0.71 ms before and
0.54 to 0.57 ms after, and a p99 of 1.38 to 1.40 ms and 1.05 to 1.18 ms. The four were not measured separately.

## Before and after, on a quiet host

Three alternating runs of `subway.toml` and `bad-clients.toml` (55 and 52 s), each on 16 cores of an idle AMD EPYC machine. The later
commit also holds the catalog and gateway changes of the same period.

| Workload | Metric | Before (962a56a) | After (22db211) |
|---|---|--:|--:|
| Subway | `rerank_p99_ms`, factor 8; wall time before, CPU time after | 10.3 to 10.8 | 8.6 to 9.9 |
| Subway | `slate_p99_ms` | 60 to 93 | 18 to 23 |
| Subway | `upload_ack_p99_s` | 2.6 to 3.2 | 1.9 to 2.0 |
| Subway | `first_slate_p99_ms`, which has few samples | 583 to 726 | 795 to 1,840 |
| Subway | `valid_tile_fraction` | 0.978 to 0.980 | 0.947 to 0.956 |
| Bad clients | `rerank_p99_ms`, factor 4 | 5.7 to 6.5 | 4.1 to 4.7 |
| Bad clients | `first_slate_p99_ms` | 1,209 to 2,138 | 1,041 to 1,259 |

The later commit gives the subway more simulator processes, for the devices that reconnect together. That probably explains its slate
p99, and it draws other shoppers. The earlier commit with five processes also gave 0.951 valid tiles: among 100 full clients, a few fast
scrollers decide that metric. So the workload's bound is 0.93, and the product's target of 0.97 is missed there for some samples.

## What is not a defect

- `reaction_fraction` was 0.81 in `bad-clients.toml`, and 0.98 without its defective release, whose negated weights react backward.
- `first_slate_p99_ms` was up to 2.1 s there, where about 1% of requests meet two injected faults. The wait before a first slate's third
  attempt is now 0.4 s instead of 1.5 s.

## Limits that remain

- **Fast scrollers exhaust the pool.** The supply is 5 tiles a second, and refreshing on exhaustion would disclose scroll speed. At a median
  of 3 tiles a second and a sigma of 0.7, with a fifth of the catalog removed, 14% of tiles were empty (before the whole-pool change).
- **Network delay is wall time.** At a time scale of 300, a handshake lasts longer than a sync interval, and only 36% of tiles were valid.
- **A slow-device factor of 10** would put `rerank_p99_ms` at about 11.
- **Categories.** `intent_coverage` was 0.72 to 0.82 with 400 categories, and 0.26 with 2,000 and fast scrollers.
- **A feature space for 1M items** took 38 s to build on the servers' cores, and raised resident memory by half. Adoption counts from
  the publication, so a run must be that much longer.

## Soak of 0.1.0

`splitrank simulate workloads/soak.toml` ran for one hour at 72 times the speed, on three one-core nodes of a shared
AMD EPYC host, at commit 593c4b5. It covered three days: 814 versions, three feature space changes, 468,000 slates
and 75,079 acknowledged uploads, with no violation and no unresolved upload. Log retention starts at 2,400 s.

| Seconds | 0 | 600 | 1,200 | 1,800 | 2,400 | 2,700 | 3,000 | 3,300 | 3,600 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Resident memory of the three nodes, MiB | 1,873 | 2,378 | 2,778 | 2,846 | 2,953 | 3,072 | 2,946 | 3,086 | 3,028 |
| Data directory of one node, MiB | 137 | 221 | 245 | 251 | 251 | 252 | 253 | 254 | 255 |

Between those samples the directory is at times 61 MiB larger, the size of one etcd log segment. The upload log is a small part of that directory at this volume; the manual sizes it for
production.
