# One lease decides whether a worker may answer

**Problem.** A node served recalled items while its follower process was [paused](bug-paused-gateway-serves-removal.md), and without a time limit once it was
[cut off](bug-isolated-node-serves-recalls.md). Three classes each judged a part of freshness: one a pause of the worker, one a withdrawal that was still loading, and one a follower that had
stalled for ten heartbeats. None covered a read that simply did not return, because that is also what an outage of the store looks like, in which the feed must continue.

**Design.** [freshness.py](../src/splitrank/gateway/freshness.py) has the rules. All three cases are now one invariant: the catalog has every withdrawal committed before a time, and a sync is answered only
within 0.9 s of that time. An outage advances the time like a read, because nothing commits during one.

**The earlier proof still holds, and is narrower than it seemed.** A node that hears no other node cannot tell whether they are dead. But a device can: it tries them. So such a node refuses a sync once,
and answers it when it returns with the same `slate_counter`. Released apps do this unchanged. What remains is a device that reaches only that node, which is then like an offline device.

| Option | Result |
|---|---|
| Refuse after a time | Every node refuses in an outage |
| Make syncs wait while the last read is old | Tried earlier. It delays every node in each leader election |
| Let the control process ask the other nodes when its heartbeat fails | That takes 5 s, so an election would expire every lease first. The control process is also starved together with the follower |
| Ask only whether the store works | A node with a paused follower would refuse for no reason. With the other node's `withdrawal_revision` it serves until there is something to miss |
| An isolated node delays its answer, so that the early retry wins | Rejected on paper: a device whose last sync was late sends no early retry |
| Remember a redirected device for a time | A retry and the next scheduled sync are both 30 to 70 s later. `slate_counter` tells them apart |
| Count only store nodes as witnesses | With all store nodes silent, every gateway node would redirect every sync, and a device would need five rounds |

**Wrong guess.** The first version let a worker vote for an outage whenever its last read was old. A worker that resumed from a pause did so at once, and in a cluster of one node that is a majority:
`test_worker_that_was_paused_during_a_recall_serves_it_in_its_first_answer` failed. It now first gives its read 0.55 s.

**Second wrong guess.** A late read at most nodes was taken to mean that nothing commits. An independent model-run test ended a partition and recalled an item at once: the followers' connections were still in TCP's backoff,
and every node served the item for over 1.5 s. A vote now dates from a serializable read of the voter's own member, since every majority has a member with each commit. If the store fails before any worker has loaded such a withdrawal,
the feed stops for 10 s.

**Not yet measured on an idle machine.** In `benchmarks.fleet local capacity` with 8,000 devices and four nodes on two cores, on a host whose load average rose to 140, leases expired on all four nodes twice, for 3 to 5 s.
About 1,400 syncs waited, for up to 1.2 s. The worst windows of that run had a p99 of 1.2 and 1.4 s. Whether the lease or the starvation caused that was not separated.
The margin is thin: an outage is confirmed only up to the follower's last progress record, which is up to 0.5 s old.

Three more ways to a recalled item, and their fixes, are in [the fault runs of 0.5.0](fault-runs-0.5.0.md).

**Assumption.** A refused connection counts as a gateway that is not running. A firewall that rejects, instead of dropping, every connection to most nodes therefore looks like an outage.
Counting it as silence would redirect each device of the last node after every ordinary stop of the others.

**Cost.** A node reads the head 2.5 times a second also while the catalog is idle; under a stream of changes it already did. When most nodes lose power, a device's first sync at a survivor is refused once, and the device tries every other gateway before it returns: by calculation, up to 70 s with three nodes.
Answering datagrams of `kind` 1 at once would shorten that, but an early retry has that kind too, and would get a recalled item although a current node was only 40 ms late.
In return, nodes behind a balancer no longer close every connection during an outage of the store, which tripled TLS handshakes.

**Tests.** `tests/gateway/test_freshness.py` runs whole nodes in virtual time. With each node silent in turn, and in three kinds of outage, no sync is refused or takes 50 ms.
A seeded test pauses random processes of one node, or cuts it off, around each recall.
