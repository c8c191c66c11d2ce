# Recovery after the silent loss of a machine

## The problem

The targets are uploads acknowledged again within 5 s, and a normal slate p99 within 2 s. A first measurement on separate
machines missed both: uploads in flight took up to 7 s, and slate p99 stayed at 90 to 220 ms for 70 s. The devices'
[early connect](hedging.md) had since been measured on one host only.

Each row below is four runs of `workloads/machine-loss.toml` at the same time, each on its own three 2-core VMs and a
4-core simulator. The lost machine was the preferred aggregator of two shards, and in three of the runs the etcd leader
(the last figure of each cell is the follower). A probe timed the start of the silence to 20 ms.

| Code | Upload recovery, s | Slowest upload, s | Upload p99 10 to 30 s later | Slate recovery |
|---|---|---|--:|--:|
| Before | 31, 46, 46, 46 | 6.7, 3.9, 3.7, 3.9 | 1.65 s | 0 s |
| 1 and 2, with a hedge after 0.8 s | 4.2, 2.1, 4.2, 2.2 | 3.5, 3.2, 3.5, 3.5 | 1.0 s | 0 s |
| And 3 | 2.0, 1.9, 2.8, 1.0 | 3.7, 3.3, 3.3, 3.2 | 1.0 s | 0 s |
| With a hedge after 0.9 s | 1.8, 2.9, 2.0, 1.9 | 3.7, 3.9, 3.7, 3.9 | 1.15 s | 0 s |

With the early connect, slates meet their target: p99 is 41 to 71 ms for a sync interval, against 21 to 42 ms before the loss. What is left is the
hedge margin and one new connection. Uploads, though, now missed by far more than before.

## Three causes

**1. Failing over to the dead machine.** During the election, a live aggregator answers with an error. The gateway then
moved to the standby, which for one shard in four was on the lost machine: 0.6 + 1.5 + 0.1 + 2 s, past the 3 s limit, so
a refusal, a backoff, and for half of the devices a retry at the dead gateway. I derived this from the timeouts; it fits
the 6.7 s, which needs a slow election and appeared in one run of three. Now an aggregator that answers is left only for
one that has answered a probe. A test shows that the silent standby gets no upload; 0 of 9 later leader losses exceeded 3.9 s.

**2. Two waits in a row.** [Holding small batches](upload-batching.md) for 0.6 s had been added after the first
measurement, and the upload hedge had moved to 1 s with it. A device of the lost machine waited for both, 1.65 s, against
the checker's limit of twice 0.64 s, until its next sync. The gain is the fourth column: 0.45 s from the hold, and 0.1 or
0.2 s from the hedge.

| Option | Verdict |
|---|---|
| Hedge after 0.6 s | The only value that fits without another change, and it hedges healthy uploads |
| An interim response (`100 Continue`) as a sign of life | Would hedge after 50 ms, but costs a packet for each upload, and `fetch` does not show it. Not built |
| Mark a hedged upload, so that it is not held | A change of the wire format, which installed apps would not have. Not built |
| **Hold no batch for 1.5 sync intervals after a node's heartbeats stop** | Chosen. Costs at most the 27 appends a second of a busy cluster |

Two corrections came from the 56-node run's figures. Its healthy acknowledgment p99 is 0.9 s, so 0.8 s would hedge 1 to 2%
of uploads at rest. And its 220 workers would send up to four times as many requests to aggregators, for 2% of the devices.
So the hedge is at 0.9 s, and the hold ends only if a tenth of the nodes are lost. A smaller loss leaves those few uploads at
about 1.55 s.

**3. Each route found out alone.** A worker has a route for each shard, which here sends a batch every 2 s. Each paid the
2 s of silence at its own next batch, so uploads of 2 to 3.5 s still began 4 to 5 s after the loss. A route now leaves a node
whose heartbeats stopped after its last answer. This acts once for each loss, so a hung control process causes no flapping.
By itself it took the worst recovery from 4.2 to 2.8 s.

## The floor

The slowest upload meets the dead machine twice: 0.95 s until the device's hedge, up to 0.6 s in a batch, 2 s of the
aggregator's silence and 0.1 s before the retry, or 3.65 s. The 2 s could be shorter, but etcd's election takes 1 to 2 s
anyway. A second round of voting would pass the gateway's 3 s limit, and the device's backoff could then exceed 5 s. None of
the 9 later runs showed that.

## A result that was too good

The second row first read 0, 0, 0, 0 s, beside uploads of 3.5 s. A request counts in the window in which it starts, so those
in flight at the loss were in the *baseline*, and raised the limit above them. The checker now leaves out the window before a
fault, and every row is computed that way. The earlier "0 to 1 s" on separate machines probably had the same flaw.
