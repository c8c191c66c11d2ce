# A paused gateway served a removed item

**Found by** a [run under load](bug-recall-waits-for-download.md), in which a node that was starved of CPU time served an item 1.9 s after its removal.

**Symptom.** In a cluster of three nodes, one process of a node got SIGSTOP, another node confirmed a removal, and SIGCONT followed 1.9 s later. Thirty syncs began between 1.05 and 2.5 s after the confirmation.
These had the item, in each run:

| Stopped | Before | After the fix |
|---|---|---|
| Nothing, the supervisor, etcd, the aggregator or the control process | 0, 0 | 0, 0 |
| The gateway worker | 19, 18 | 0, 0 |
| The whole node | 25, 22 | 0, 0, 0 |
| The follower process | 19, 19 | 20, 20 |

**Cause.** A worker that resumed answered the queued syncs before it had read the head. It then counted the grace period of 0.4 s from that late read. A worker reads the store only through the follower,
so a stopped follower hides the removal too. Either explains the run under load, which was not repeated.

**Fix.** A worker that has been inactive for over 0.5 s reads the head before it answers a sync, and grants a removal that it finds no grace period. A sync waits only for the read that was running when it arrived.

**Cost.** After such a pause, up to 512 syncs wait for one read of the store, or 2 s if it is down, and the others are told to retry. Each sync reads the clock once more.

**Left open, and later fixed by [a lease](freshness-lease.md).** To a running worker, a stopped or starved follower is an outage of the store, in which it [must keep serving](bug-isolated-node-serves-recalls.md). An attempt made syncs wait whenever the last read was over 0.5 s old.
With the follower stopped for 1.9 s, none had the item. With 5 s, all 30 had it, after waiting 2 s each. So it only moves the limit, and it delays the syncs of every node in each outage and leader election. It was undone.

**Test.** `test_worker_that_was_paused_during_a_recall_serves_it_in_its_first_answer`, and `tests/gateway/test_freshness.py`.
