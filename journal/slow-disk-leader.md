# Leadership leaves a slow disk

## The problem

In a model-run test of release 0.4.0, the leader's file system was frozen for 0.5 s at a time. 26 of 2,174 uploads succeeded, and nothing failed over: the leader still sent a heartbeat
within each election timeout of 1 s. Every commit waits for the leader's log, while a slow follower is simply outvoted.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A shorter election timeout | Busy machines would elect all the time, and the slow member could win again |
| etcd's histogram of `fsync` durations | It needs a scrape, and omits the time for which `write` is blocked |
| Move the leader whenever commits are slow | The cause may be the network, the followers or an overload, and the leadership would then circle |
| Every node times a write twice a second | A steady cost on each idle node, for a rare fault |
| **After a slow probe, all voters time their disks over the same 1.2 s** | Chosen. A healthy cluster pays one timer every 2 s. Disks on one shared device stall together, so nothing moves |

The measure is the share of the window that goes to writes of over 0.1 s, so a disk that is steadily a little slow keeps the leadership. A write is timed inside its thread, so a busy event loop does not count.
A transfer of the leadership is an ordinary Raft operation, so a wrong judgment costs only time.

## Result

One run of three nodes on etcd 3.5.30, with real ext4 images, on four cores of a machine with a load average of 180. A probe sent uploads without retries.

| Window | Uploads acknowledged | p50, p99 and longest, in seconds |
|---|--:|--:|
| No fault, 15 s | 342 of 342 | 0.38, 0.77, 0.85 |
| A follower's disk stalls for 0.5 s at a time, 44 s | 1,011 of 1,011 | 0.40, 1.13, 2.26 |
| The leader's does, 41 s | 999 of 999 | 0.41, 2.78, 3.52 |

The leader handed over under 5 s after the fault began. The history checker found no violation.

A later run, after the store's files and the shared reads, stalled the leader's disk three times, on two cores. Latencies were normal after about 2, 4.8 and 4.6 s, apart from one upload of 1.0 s.
In the first 10 s, the probe got `unavailable` for 0 of 235, 15 of 223 and 13 of 234 uploads, and in the next 10 s for none. That run's history was not checked.

**Limit.** A node of release 0.4.0 does not measure its disk, so it is never chosen.

**Test.** `tests/cluster/etcd/test_slow_disks.py`.
