# After an outage, a majority of the nodes is not enough

**Found by** a model-run review of the promises. In 0.3.0, `guarantees.md` required only a majority, while `recovery.md` and the code required every node. The store still waits for `store resume`. After a crash, that is unavoidable. After a clean stop it is an open bug, with a fix that has not been built.

**Why no fix is possible after a crash.** Take 2f + 1 voters, of which S is silent. In one history, a write was acknowledged by S and f others, and those f disks were then rolled back, which
the assumptions allow. In the other, that write never happened. The 2f answering disks are the same in both, and resuming loses the write in the first. So with three, five or
any odd number of voters, the first promise requires every voter's answer, unless the answering disks can show that they are current. A crashed one cannot. With an even number, a quorum has f + 2 voters, and the store does resume without one.

**Why one is possible after a clean stop.** This file first claimed the proof for every stop, and [a review of the proofs](review-proofs.md#a-clean-stop-can-be-proved) refuted that.
Take three voters: C is silent, A has run since it last had a leader, and B was stopped cleanly, as in a rolling restart or a reboot. B starts only through a commit that needs A, or with A's answer, so A can know the number of B's last start.
If B's supervisor recorded that number after etcd had exited, and deleted it before the next start, an earlier image of the disk would have a lower number or none. A and B could then resume without C.
That is an argument from the code, and nothing has tested it. It does not cover a crash of B, or a restart of A.

**What limits it.** While a quorum runs, the leader removes a member that has been absent for 20 s, if the quorum keeps its size.

**Test.** `test_stopped_node_waits_for_a_lost_machine_because_its_own_disk_may_be_old` in `tests/cluster/etcd/test_decision_table.py`.

## Attempts to refute the proof for a crash

| Attempt | Result |
|---|---|
| A survivor that never stopped vouches for the restarted one | It may have been cut off while the other two committed, and it sees the same silence either way |
| Each write goes to every voter, or waits for the absent one's eviction | Then one current survivor suffices. But an eviction must itself be known to it, and one that the other two commit while it is cut off is the same ambiguous write. Without such evictions, any stopped node stops all writes |
| A shorter timeout than 20 s | It narrows the window for a crash, and leaves the case of a voter that is already down. Each reboot would then cost a rebuild |
| A counter outside the disk that each `fsync` advances | It would work, but ordinary machines have none that survives a power loss at that rate |
| A record in memory of the log's position, for a crash of the processes alone | Possible for that subset, and not built. The supervisor does this for a crash of etcd alone. It trails the log, so it cannot exclude a copy from just before the crash |

`tests/open_bugs/test_store_needs_the_operator.py` shows the wait, after a crash and after a clean stop.
