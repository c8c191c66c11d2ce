# Most gateways refused 3% of their syncs for five seconds

**Found by** two runs with 3,000,000 devices on separate machines. Twice in each, up to 1,900 syncs a second got `retry_elsewhere`.

**Cause.** Each worker reads the catalog's head by itself at each multiple of 6 s, so a commit between two workers' reads leaves them on different revisions until the next.
A device with hidden blocks syncs again after 1 s, which 4,600 a second did during the refill. If its list then starts with another gateway, that one refuses it, and so do the next.

The nodes' counters show the pattern, but no revisions were recorded, so the commit's time is inferred. The refusals began about 2 s after a multiple of 6 s, which is an adoption and that 1 s.
They ended with the next adoption, all four times. In two cases, some gateways refused nothing. In the one that was checked, every node had the same model version.

**Wrong guess.** That the fall of `gateway_sync_lags_total{lag="2"}` belonged to it. That had fallen linearly since the release 75 s before, and reached zero then.

**Fix.** A worker keeps the heads that it has polled since its last adoption. A sync with a later revision makes it adopt the earliest one that suffices, and waits for up to 1.5 s.
A revision that no poll has shown is refused at once, as is any while the store is down. So is a later model version or rules revision, which a worker follows without an interval.

| Rejected on paper | Reason |
|---|---|
| Adopt the latest head | That worker is then ahead of the others, and all adopt every commit |
| Adopt the shared read of the interval's start | Nodes still read at slightly different times, and a new worker or a withdrawal needs another |
| Answer from the earlier revision | The slate's prices could be older than the device's |

**Cost.** One more adoption for each such event. A device with a valid token can cause one a second instead of one in 6 s, while the catalog changes that often. No format or protocol changed.

**Tests.** `tests/gateway/test_catch_up.py`.

**An untraced failure.** `test_gateway_node_follows_a_price_as_soon_as_another_store_node_reads_it` failed once while this was written: one gateway node lacked a price after 1 s. It passed in over 350 later runs.
