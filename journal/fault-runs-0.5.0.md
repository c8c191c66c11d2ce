# Fault runs against the fixes of 0.5.0

A model that wrote none of the code listed the promises, and then checked recorded requests and responses against them. All runs used real processes and etcd 3.5.30 on one machine,
on 4 to 8 cores that several clusters shared. So the durations are upper bounds. Links were cut with nftables, which dropped the packets.

## Promises and results

| Promise | Faults | Result |
|---|---|---|
| No step of a recovery damages the last copy | Two of three disks erased. The survivor was killed at 10 steps, from the first copied file to the start of etcd, and its disk filled at 3 | After 5 recoveries, every manifest, recall and outcome was unchanged |
| A database that is ahead of its log recovers | A log truncated by 5 entries | Holds |
| An epoch exceeds every lost number | 3 restores of one backup without `secrets/epoch`, with 8 publications after each | Holds |
| Only `--new-cluster` starts a cluster, once | 9 commands and 2 admin requests to an erased store, and the option repeated | All were refused |
| An import keeps a rollback | An import of views after the rollback, a publication, a re-encoding, a catalog import and a restore | Holds |
| A sync has each recall of 0.9 s ago | 1, 2 or all followers paused. A paused etcd. A store node or gateway node cut off, wholly or from the store's ports. Outages of 8 and 25 s. One node with its worker or follower paused or starved. Two nodes of 0.4.0 | **Four violations**, below |
| An outage of the store stops no feed | Two etcd processes paused, and all three members cut off | No sync was refused |
| A ready node's aggregator can append | A rolling restart under uploads, and a paused aggregator | 24 of 24 uploads were acknowledged at readiness. The longest gap was 3.2 s |
| Leadership leaves a slow disk within about 5 s | The leader's ext4 image frozen for 0.5 s at a time | It left after 7.6 s. The longest gap between acknowledgments was 1.2 s |
| A hung etcd restarts beside a lost machine | A hung leader, and a hung follower | Uploads resumed after 12.4 and 12.1 s |
| The store forms behind a Kubernetes Service | Source addresses that differ from the listed hosts | Holds |

In the runs with a load of uploads, every acknowledged one was counted.

## Four ways to a recalled item

Each has a test in `tests/gateway/test_freshness.py` that fails without its fix.

| Cause | How it was found | Fix and cost |
|---|---|---|
| A long outage extended the lease by up to 5 s, also past its end | By reading, and then in virtual time. One real run missed it | No extension. Throughout an outage, a worker asks each witness about twice a second |
| Status 404 from a node of 0.4.0 counted as a vote for an outage | By reading, and then in virtual time | No vote. In an outage of a cluster with mostly such nodes, an upgraded node redirects each device once |
| Late reads at the end of a partition counted as an outage | In virtual time, after 2 of 12 outages. One real run missed it | [A vote dates from a read of the voter's member](freshness-lease.md) |
| Behind a balancer, a retry can return to the isolated node, which took that as proof that no other gateway runs | 60 devices of the Python SDK behind nginx: 11 of 327 installed responses lacked the recall | Four refusals instead of one: 0 of 311. By calculation, the last running node first answers a device after 4 to 13 s |

The last cannot reach zero, because a node cannot tell whether the balancer has others. Failing `/readyz` instead would stop the feed of the last running node wherever a balancer does not fail open.

**A fifth way was found by reading.** A device's HTTPS probe repeats a late datagram at the same gateway, and an isolated node took that as the device's return from the others.
None of 16 devices missed a recall beside a cut-off node, because their datagrams were on time. But such a node first holds each sync for up to 2 s, which makes it late.
In virtual time, the second of the two requests got the recalled item, in either order of arrival. Probes are now counted apart from other attempts.

| Option | Result |
|---|---|
| Refuse a probe that follows a datagram | The datagram can arrive second, and would then be answered |
| Never count a probe | A device that has not yet found out that its network blocks UDP would get no answer from the last running node |
| Answer the second probe | Only some rounds have a probe, so with three nodes a third of such devices would probe this one twice in a row |
| Answer the fifth probe | Chosen. It is the same risk as behind a balancer, for fewer devices |

## Other runs

| Run | Result |
|---|---|
| `independent_check --nodes 3 --seed 11`, on four cores beside four other clusters | Abandoned after one fault in 5 minutes |
| `--seed 12`, before the compiled answers and the last two fixes. The machine's disk was full for about a minute | 31 faults, 37,822 acknowledged uploads and 30,672 syncs. No violation, and 59 of 59 planted ones detected. 182 uploads read `lost` after the recovery from a lost majority |
| `--seed 14`, with the compiled answers | Abandoned in its first fault, a restore. The tester had updated the source under the running nodes, which then compiled for 2 minutes |
| `--seed 15 --faults 'gateway\|follower\|kill nodes\|pause nodes\|kill all\|kill etcd\|lost majority'`, with the compiled answers and all four fixes | 10 faults, 11,923 acknowledged uploads and 8,975 syncs. No violation, and 59 of 59 detected |
| 37 reproductions of earlier bugs in the store, uploads and operations, ported to compact syncs and the new options | 36 pass. Two of them first timed out in their setup on overloaded cores, and passed when repeated. One cannot reach its trigger, because `store recover` refuses beside a node of 0.2.0 |
| 900 connections for 20 s to each of two workers that ran a quarter of the time, with a recall each second | No answer lacked a recall, and port 7401 passed 16 of 16 checks. But 13 and 15% of those requests got `retry_elsewhere`, so recalls move load off an overloaded node. Datagrams were not overloaded |
