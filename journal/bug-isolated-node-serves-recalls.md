# An isolated node serves recalled items

**Found by** an independent model-run review, as a lead. [A lease](freshness-lease.md) later fixed every case but the last of the table.

**Symptom.** A node that cannot reach the store stays ready, and serves its last catalog without a time limit.

| Device | What it sees |
|---|---|
| It already has the recall | The node refuses its later revision, so the item never returns |
| It reaches other nodes | The item, until the sync after the first answer that is over 30 s old. It then [avoids that node](bug-short-sessions-keep-stale-gateway.md) |
| It is behind a balancer | The item, until the balancer picks another node. Each datagram request has a new socket, and after 30 s [no connection is kept](bug-balancer-connection-kept.md) |
| It reaches only that node, or the balancer picks by its address | The item for as long as the partition lasts, like an offline device |

**Why there is no fix.** Take two runs that are equal until a time T. In the first, every other node loses power at T. In the second, this node is cut off at T, and the others then
confirm a recall. Let only devices without the recall reach it. The node receives the same bytes in both runs, so it gives the same answers. In the first it must serve its items
without a time limit, because syncs need only one running gateway. So it serves them in the second too. The remaining choice is not to confirm a recall until every node has it, which
lets one dead node block all recalls, although catalog changes need only a majority.

| Option | Objection |
|---|---|
| Refuse syncs, or fail `/readyz`, after a time | Every node would do so in an outage of the store, and new devices would get no feed. A device that holds the item would keep it anyway |
| Ask the other nodes whether the store works | They are unreachable too, unless only the store's ports are blocked |
| Stop when a device reports a later revision | Any device could stop every gateway during an outage |
| The same, with a revision that the cluster has signed | The proof above uses no such device, and a balancer that picks by address sends almost none |

**Test.** `test_isolated_node_answers_only_a_device_that_found_no_other_gateway`.
