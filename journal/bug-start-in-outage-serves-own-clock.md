# A node that started in an outage served its own clock

- **Found by** a review of [the common time](majority-time.md), which had named this case as unavoidable.
- **Symptom.** One clock of three was 2 hours ahead under libfaketime. All nodes restarted, and etcd had no quorum. A device of that node showed 45.00 instead of 90.00, an hour before the sale, after 2 of 2 restarts.
- **Cause.** The node seemed to have no clock to compare with. But it serves its disk's snapshot only after every store node has answered, and those answers lacked their clocks.
- **Second cause.** The time that comes with a running node's snapshot reached the worker through two polls of a file, so the worker could serve first. That showed in 2 of 4 schedules in virtual time, and in none of 3 real restarts.
- **Fix.** Each answer has the machine's time, and the node adopts the majority of them. The follower saves the result before it returns a snapshot, and the worker reads it before it uses one.
  A time from a request that took over 5 s is ignored, because a pause would make it wrong.
- **Cost.** One more field in the answer, which 0.5.0 ignores. A confirmation of the disks that takes over 5 s is repeated.
- **Shown by** `test_nodes_with_wrong_clocks_serve_the_majority_time_from_their_first_sync` in `tests/cluster/test_startup_snapshots.py`, with one case for each cause. No test covers the limit of 5 s.
