# A rolling restart stopped both aggregators of a shard

**Found by** a model-run test with 140M uploads. The documented rolling restart stopped all uploads for 256 s.

**Cause.** `/readyz` and `store status` passed while the node's aggregator still read its logs, so the operator stopped the next node, which had the only other copy of the index.

**Fix.** `store status` sends an empty append to both warm aggregators of each shard, once the store has a version. `/readyz` fails on a store node until its aggregator has loaded the shards that it started with.

| Choice | Reason |
|---|---|
| The heartbeat does not wait for the aggregator | After a restart of every node, no gateway would be listed for minutes, although syncs need no aggregator |
| `/readyz` stops waiting after 30 s without a newly indexed batch | A broken aggregator, or a store outage, must not keep every node out of the load balancer. `store status` keeps failing |
| Shards that a change of the nodes adds do not count for `/readyz` | Every node loads at the same time then |
| An aggregator that has not loaded retries after 0.5 s instead of 5 s | It would otherwise delay readiness after the first import or a restore |

**Cost.** Behind a load balancer that does not fail open, the feed returns after a restart of all nodes only when the logs are loaded, which took 141 s at 140M uploads. [The index on disk](store-at-scale.md#the-index) would cut that to about 5 s.
The rolling restart was not repeated at that size.

**Test.** `test_rolling_restart_waits_for_an_aggregator_that_is_loading` in `tests/cluster/test_readiness.py`.
