# A slow link of the leader stopped every upload

- **Found by** an independent test that checked a history of requests against the promises.
- **Symptom.** With 200 ms each way on the leader's link, no upload and no publication succeeded in 90 s, although the other two nodes were close to each other.
- **Cause.** The heartbeats still arrived, so etcd elected nobody, and the supervisor [moved the leadership only for a disk](slow-disk-leader.md). An append needs several round trips, and its deadline is 1.5 s.
- **Fix.** After a slow probe, each voter times TCP handshakes with the others. The leadership moves if the leader needs 150 ms to reach a quorum, and a voter with a good disk needs at most a third of that.
  A kernel answers a handshake however busy its machine is, and links that are all slow favour nobody, so the leadership does not circle.
- **The slow node's aggregator.** With that fix alone, its shards got 7 to 10 uploads while the others got 52 to 70, as they had always done with the delay on a follower. It missed its deadlines, but called itself busy, and gateways stay with a busy one.
  Now a follower's supervisor measures its link after a slow probe too. An aggregator that is late on a slow link answers as unavailable, and fails the probes of the next minute. Its own event loop cannot measure the link, because an overload would look the same.
- **Result.** In one run of that test's script with the delay on the leader, each shard had 38 to 51 uploads in 35 s, and no gap above 10 s. With it on a follower, they had 44 to 58.
  In one of the three runs with a slow leader, before the second fix, catalog changes stopped for 38 s. The cause was not found.
- **Limit.** A node that is in no store group does not measure its link.
- **Cost.** None while commits are fast. A node of 0.5.0 is never chosen.
- **Test.** `tests/cluster/etcd/test_slow_links.py`.
