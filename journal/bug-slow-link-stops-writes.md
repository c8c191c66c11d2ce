# A slow link of the leader stopped every upload

- **Found by** an independent test that checked a history of requests against the promises.
- **Symptom.** With 200 ms each way on the leader's link, no upload and no publication succeeded in 90 s, although the other two nodes were close to each other.
- **Cause.** The heartbeats still arrived, so etcd elected nobody, and the supervisor [moved the leadership only for a disk](slow-disk-leader.md). An append needs several round trips, and its deadline is 1.5 s.
- **Fix.** After a slow probe, each voter times TCP handshakes with the others. The leadership moves if the leader needs 150 ms to reach a quorum, and a voter with a good disk needs at most a third of that.
  A kernel answers a handshake however busy its machine is, and links that are all slow favour nobody, so the leadership does not circle.
- **Result.** In two runs of that test's script, uploads resumed after 4 s on three shards, and publications after 7 s. In one of them, catalog changes stopped for 38 s, and the cause was not found.
- **Cost.** None while commits are fast. A node of 0.5.0 is never chosen.
- **Test.** `tests/cluster/etcd/test_slow_links.py`.
