# One stalled disk stopped a shard

**Symptom**, found by an independent test of the store. With retries and uncached files, 0 of 2,000 uploads through the two healthy nodes were acknowledged.

**Cause.** Each lookup abandoned a thread of the default executor, until a seal found none. The aggregator then answered as busy, on which gateways stay.

**Fix.** Calls on files and runs go through `DiskGuard`, which has its own threads and refuses reads while one hangs. Only the local disk has a run's row numbers, so another holder cannot help, and the failover is to another aggregator. After 2 s, the stalled one fails probes but still takes new uploads. A gateway that gets an unreadable verdict probes it, and moves to a ready standby. Moving on every such verdict was rejected, because a lost file or an overload would make gateways alternate.

**Cost.** Up to 16 threads for each directory. A gateway of 0.5.0 does not move, so its retries wait for the stall's end.

**Test.** `tests/aggregation/test_stalled_disk.py` and `tests/files/test_disk_guard.py`. The seeds stall reads too, but have no limit on threads, so they cannot find this bug.
