# A slow rebuild never finished

**Found by** an independent model-run test of the store, on a slow link.

**First cause.** etcd answers no request while it receives a snapshot or defragments, so the supervisor killed it as hung after 300 s, and the transfer began again.
A change in the size of the files in `member/snap` now counts as progress.

That test still failed on a loaded machine, and another had seen the leader remove a starved learner twice. A repetition with 9.8 MB at 231 kbit/s showed why:

| Cause | Fix |
|---|---|
| The snapshot arrived after 504 s. The learner then replayed the later entries, still silent, and 20 s later the leader removed it, so the transfer began again. Each request for its report had started another scan of the growing log, and no answer came within the timeout of 2 s | The leader, `store status` and the health check ask for a report without the log. One scan runs at a time |
| By a reading of the code, a replay of over 300 s counted as a hang, because the database need not grow | Until etcd first answers, any write to its log or database is progress |
| While a learner existed, each supervisor listed the members ten times a second. Each listing is a commit and a linearizable read, for which the leader sends the learner a heartbeat | That rate ends 10 s after the last change of the members |

Beside three test processes on four cores, the rebuild then took 531 s, of the 555 s that the test allows, and 400 s in another run, whose larger file gave a faster link. The link needs 340 s for the snapshot alone. An idle cluster makes about 110
linearizable reads a second, and the TCP acknowledgments for their heartbeats take a third of such a link. Serializable reads would avoid them, but an answer's freshness would then rest on one member.

The margin is small. On 842b2aa4, the test failed once beside six other scenarios: nothing was killed, but the rebuild was unfinished after 560 s. It then passed twice on cores of its own.

**Cost.** One directory listing a second for each member. The voters record the promotion that ends a slow rebuild up to a second later.

**Test.** `test_silent_etcd_is_killed_only_once_its_database_stops_growing`, `test_learner_that_replays_a_long_log_is_neither_removed_nor_killed` and
`test_supervisors_leave_the_link_to_a_slow_learner_free` in `tests/cluster/etcd/test_availability.py`.
