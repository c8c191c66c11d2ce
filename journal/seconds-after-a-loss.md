# The seconds after a node's loss

**Problem.** [200,000 devices a core passed two runs of three](capacity-after-the-stalls.md). The miss was a window with a p99 of 1,200 ms, which began 2 s after the loss. Without UDP, 50,000 had a p99 of 110 ms.

**Result.** A lapse of the [lease](freshness-lease.md) of only 0.2 s reproduces that window, and no longer does. Lapses also have more margin in an election. The missed run was not traced, so that it had this cause is not established. [The next series](capacity-0.5.0.md) passed.
No change makes a request cheaper. Every figure is from a shared 32-core AMD EPYC VM with a load average of 70 to 170, so the forms of a change alternated within one running worker.

## A lapse of the lease

A worker without a lease let 512 syncs wait, and told the others to return after 1 to 1.5 s. A survivor at 200,000 devices a core receives 512 in 0.1 s. A window misses if 1% of its syncs are slow, which is another 0.1 s.
Each waiting sync also had its own task, timer and call of the kernels.

Now 4,096 wait in one queue. One task answers them in batches of 64, and rounds of new requests run between two batches. One node with 220,000 devices had its lease withheld for 0.2 s in every 5 s:

| Ten lapses each | p90 of that second, ms | p99 of that second, ms |
|---|--:|--:|
| Before | 1,100 to 1,200, and once 280 | 1,500 to 1,800 |
| After | 170 to 250 | 210 to 290 |

The worker's CPU time in those seconds did not differ beyond the noise: 53% and 56%, and it now answers every sync.

## The lease's margin in an election

While the store elects a leader, a lease is renewed by the votes of most store nodes. With one of four lost, it needs every survivor. So one slow node lets all leases lapse.
In virtual time, each of four nodes fell silent four times. The table counts the survivors' renewals in the next 5 s that had less than 0.45 s of the lease left.

| | Such renewals | Least margin |
|---|--:|--:|
| Before | 199 | 0.25 s |
| A successful read of the node's own store member shows that its follower runs, and not only a record that is up to 0.5 s old | 155 | 0.25 s |
| Also, for the first 5 s without a read, store nodes ask at an age of 0.25 s instead of 0.55 | 74 | 0.25 s |

The first renewal is as late as before, because a read is not overdue earlier. Gateway nodes keep the old age, since a hundred of them would ask the store nodes twice as often.

**A wrong answer.** An independent model-run test paused every follower and removed an item. A gateway node served it 13 s later, just after its follower had been replaced. The first guess was that some evidence expired too early.
But a worker reads its store member through the follower, so nodes with a paused follower had voted for an outage all along. A vote now dates from the follower's last progress, and a follower that was silent first gets 2 s for a read.

## Without UDP

After a loss, a quarter of the syncs wait 40 ms and three of their device's round trips, and then need a new connection. So a round's period counts about six times. The connections need two workers on a core, whose period was 4.2 ms.
One node served 60,000 such devices, and changed between these forms every second, for about 25 s each. The last column is calculated from each distribution: the quantile of that sum which is the p99 of a run.

| Form | Both workers, % of the core | p50, p90, p97 in ms | Calculated p99 |
|---|--:|--:|--:|
| Rounds of 4.2 ms | 65 | 8.3, 14, 19 | 90 |
| **Rounds of 3 ms** | 66 | 6.9, 12, 16 | **82** |
| Rounds of 2 ms | 72 | 6.1, 12, 20 | 86 |
| 4.2 ms, and the two workers half a period apart | 64 | 8.1, 13, 19 | 90 |
| 3 ms, and half a period apart | 69 | 6.9, 12, 18 | 85 |
| 4.2 ms, and a time slice of 1.5 ms by `sched_setattr` | 63 | 8.2, 13, 18 | 89 |
| 2 ms, and that slice | 70 | 5.8, 12, 19 | 84 |

A worker that gets few datagrams now has rounds of 3 ms. They are no longer doubled while they are small, which by [an earlier measurement](connection-cpu.md#changes) costs a lightly loaded one 10% to 15% of its connections' time.

## Profiles that led to no change

Four nodes had weights that gave one of them 200,000 devices and a core of its own. The store's leader was lost 5 s after a release, and that node then answered 5,300 syncs a second.

| Part | Share | Finding |
|---|--:|---|
| The worker's rounds of datagrams | 30% to 35% of the core | As in [the last profile](worker-cost.md). Hedges that the lost node never answers cause no duplicates |
| Its rounds of connections | 22% to 27% | In a fleet without UDP, the handshake is a quarter of a round, the kernel a quarter and the answers a tenth. Most of the rest is the interpreter, where no line has 1% |
| etcd | 6% to 12% | Messages and system calls. Its garbage collector is not among the 150 hottest addresses, so `GOGC` was not tried |
| The takeover of the catalog's maintenance | 22% to 44%, for seven of the seconds from 9 to 17 s after the loss | It first hashes the catalog's blobs, in a thread of low priority. The worker's longest gap in those seconds was 34 ms |
| The takeover of aggregation | 2% to 7% | |
| Deriving a revision | 25 ms in every 2 s | Many small calls of NumPy |

**Wrong guess:** that a survivor does much extra work for the lost node's devices. Its cost for a sync was about the same in the 10 s after the loss as a minute later.

## The daily visitor's download

`benchmarks.download_bytes` gives 18.85 KiB a minute for a daily visitor, against a target of 18. The published 7.4 and 17.2 were of a commit before 0.4.0.

| Seven days with one release | Five sessions a day | One a day |
|---|--:|--:|
| Release 0.4.0 | 7.56 | 17.65 |
| Now | 7.51 | 18.85 |
| Now, with `gateway.refill_block_count = 0` | 7.50 | 17.58 |

So the cause is [the refill in syncs](connection-cpu.md#changes). Its vectors leave a response only 1,200 bytes for details, and a daily visitor needs several days for it. The details then exceed 128 KB, and arrive as a pack: 3.98 KiB a minute, in place of 3.0 in syncs.
Giving details precedence was not tried. It would slow the refill of every returning device, which takes 17 of the permitted 20 minutes.

**Seven days understate the download.** With `--days 28`, the figures are **7.99 and 20.37**, and those of 0.4.0 are 8.05 and 20.10. So over a month both releases miss both targets, and the refill in syncs costs a daily visitor only 0.3.
New items and related rows cost more than in the first week. Why was not examined.
