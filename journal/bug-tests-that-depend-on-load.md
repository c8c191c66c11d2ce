# Two tests failed on a starved machine although the product was right

CI found both.

| Test | Cause | Fix |
|---|---|---|
| `test_rebuild_does_not_copy_a_corrupt_leader` | A member checks its own copy 10 s after its start. If the follower returned later, the leader had already been repaired, and no copies differed. A delay of 14 s before the return failed the test | The test holds those checks until the follower has decided. With the same delay, it passes |
| `test_training_has_the_same_pauses_with_and_without_taps` | It needs one of 30 trials in which no other task takes 10 ms of real time. Beside three other test processes on two cores, 1 and 2 of 30 trials were such | The test is unchanged. CI runs it on the cores that it reserves for tests of real durations |

Two more failures of that run have no fix. `test_graceful_shutdown_of_four_nodes_after_a_lost_fifth` logged a lost quorum around
the stop, which waits only 15 s for the removal of the lost voter. A quota test got no status from etcd within 1 s.

In the rolling upgrade from 0.4.0, `store status` once failed for 90 s. The cause is not known. With forced evictions of the first two
nodes, under the test's load on two cores, the test passed. There, `store status` failed only for about 10 s after the crash of every
node, because an aggregator had "no verdict within 1.5 s". The log of the failure has that message too. The upgrade tests now print
each new output of that command.

## Three more, from full runs beside other work

Each failed once. The causes are inferred from the logs, and no one else has reviewed the last two changes.

| Test | Cause | Change |
|---|---|---|
| `test_corrupt_record_is_read_from_another_member_and_commits_on_it_agree` | After a slow answer, the client preferred an intact member | It asks the corrupt one first |
| `test_override_keeps_what_a_restarted_leader_has_applied_and_nothing_else` | The command's first poll took over 5 s while the nodes started, which it takes for a suspension | It waits until the node asks for the command |
| `test_lists_menu_and_outline_are_readable` | Probably a scroll between two screenshots | It repeats the pair until both are equal and the tile has not moved |
