# Uploads waited for a lost machine after its successor could commit

**Found by** a run in which 3,000,000 devices lost the zone of the store's leader. The uploads' p99 was 4.9 s in the first 10 s, and the longest took 14 s.

**Trace,** from the nodes' logs, in seconds after the first unanswered batch:

| Time | Event |
|--:|---|
| 0.9 | One surviving aggregator gives up its commit, because its member has no leader |
| 1.3 to 1.5 | A new leader exists. The other aggregator answers that it is busy, and each gateway sleeps 0.1 s |
| 2.0 | Nine of ten gateways leave the lost aggregator |
| 3.3 | The tenth does, and refuses 181 uploads that have waited for 3 s |

A shard has no lease, and its standby is warm, so the takeover itself waited for nothing. The gateways acknowledged uploads at the full rate again within 4 s.
The rest of the 14 s is the devices', by calculation: a round over UDP ends after about 2.06 s, and the next gateway may be lost too.

**Cause.** A gateway left a silent aggregator after 2 s, and only if the node's heartbeat was late while most others' were not. An election delays all heartbeats, so that evidence comes last when the lost node is the leader.
If only the link between the two nodes failed, it took 5 s, after which the uploads were refused.

**Fix.** After 0.4 s without a reply, the gateway opens up to three plain TCP connections to the same IP address. If none is accepted or refused in 0.4 s more, the machine is lost.
A kernel answers however busy the aggregator is, so [an overload still moves no gateway](upload-overload.md). Both times grow to twice the last reply's, and from a reply of 0.5 s on only the old rule applies.
The delay before a retry now counts from the start of the failed attempt.

In virtual time, a busy gateway sent ten uploads a second to each of four shards, and each of three nodes was lost at four phases:

| Lost node | Longest upload before | After | Uploads over 2.06 s before | After |
|---|--:|--:|--:|--:|
| A follower, 8 runs | 2.68 s | 1.38 s | 84 | 0 |
| The leader, 4 runs | 2.98 s | 2.28 s | 48 | 16 |

In the one traced run with 2.28 s, a surviving aggregator committed through the lost member, and found it silent after 1.3 s. The large run was not repeated.

**Not built.** `TCP_USER_TIMEOUT` needs no handshake, but misses a request that the machine acknowledged before its loss, and the simulated network lacks it.

**Cost.** One TCP handshake for each reply that is late. If all three handshakes are lost, a gateway uses the standby until its next probe, 3 s later. Appends stay conditional on the log's head, so that costs only conflicts.

**Tests.** `tests/aggregation/test_lost_machine.py`.

## The 460 ms of an ordinary upload

About 440 are the servers'. A worker that is 30% busy sends a shard's uploads only every 0.6 s, which is 300 ms on average. The node merges its workers' batches for 30 ms, and an append took 30 to 70 ms, after the aggregator has waited for the other nodes.
After the loss, a device with an old list first waits about 0.26 s for a lost gateway, which fits the p99 of 1,100 ms instead of 840.

No part of that can be shortened without more appends, so the default stays. In one run each, `aggregation.small_batch_delay_seconds = 0.3` on the gateway nodes gave a median of 340 ms instead of 500,
a p99 in calm seconds of 690 instead of 930, and 13,000 attempts a second instead of 13,500. By calculation it doubles the appends, whose cost on store nodes of one core was not measured.
