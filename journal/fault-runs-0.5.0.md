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
| `--seed 14`, with the compiled answers | Abandoned in its first fault, a restore. The source had been updated under the running nodes, which then compiled for 2 minutes |
| `--seed 15 --faults 'gateway\|follower\|kill nodes\|pause nodes\|kill all\|kill etcd\|lost majority'`, with the compiled answers and all four fixes | 10 faults, 11,923 acknowledged uploads and 8,975 syncs. No violation, and 59 of 59 detected |
| 37 reproductions of earlier bugs in the store, uploads and operations, ported to compact syncs and the new options | 36 pass. Two of them first timed out in their setup on overloaded cores, and passed when repeated. One cannot reach its trigger, because `store recover` refuses beside a node of 0.2.0 |
| 900 connections for 20 s to each of two workers that ran a quarter of the time, with a recall each second | No answer lacked a recall, and port 7401 passed 16 of 16 checks. But 13 and 15% of those requests got `retry_elsewhere`, so recalls move load off an overloaded node. Datagrams were not overloaded |

## Files, the resume and the compiled transport

Another model that wrote none of the code extended [the independent check](independent-check.md), which had never filed an upload or a blob. Up to four clusters shared nine cores at a load average of 65 to 250.

| Promise | Check |
|---|---|
| A filed upload is counted once, and its retry gets the first receipt, whatever happens to the runs and to a minority's files | `outcomes`, `retries` and `weights`, with ten retries of filed uploads a second |
| A damaged copy is repaired, and no wrong byte of a catalog file is served | A comparison with an intact disk, and `libraries` |
| `store resume` with intact survivors loses and expires nothing, and suspends the credentials | All checks, with no allowance for a loss. That libraries are kept was not checked |
| A backup holds the files, and an erasure leaves no identifier in them | `outcomes` after a restore, and `erasures` |
| A number has one content; a sync has each removal of 0.9 s ago; refilled vectors have the model's tag | `versions`, `freshness`, `vectors` |

| Finding | Found by | Fix |
|---|---|---|
| **A node that returned after two re-encodings served recalled items.** The new head renewed its lease, while it answered from the index of a dropped feature space | Reading, and then three of three runs in virtual time. Pausing only the worker missed it, because its supervisor replaced it | The lease follows the served index |
| **A mapped catalog file that its disk corrupted later gave wrong prices** | Reading, and then a write in place | Loaded blobs are in memory that no disk backs |
| A version that accepted only the biases recorded the negative gain of the rejected features | Seed 701 | It records the accepted gain |
| The scrubber logged one damaged copy as `no node has a valid copy`, whose remedy is a restore | The logs of seed 701 | Another message |
| If every copy of a segment file is damaged in one page and its run is gone, backups fail and `store recover` succeeds without effect. By reading, the shard then never loads | By hand. It is beyond the assumptions | None. The manual names the restore |

| Nodes | Seed and schedule | Completed faults | Acknowledged | Result |
|--:|---|--:|--:|---|
| 3 | 701: files, partitions, resumes | 3 | 10,261 | **Failed**: the wrong gain, and no version for 138 s |
| 3 | 703: all | 3 | 11,395 | **Failed**: no version for 180 s |
| 3 | 703: all | 0 | | Stopped. Traces showed the cause of both stalls: the harness's own `publish` held the lease in its slow event loop. Releases now run as commands |
| 3 | 701, as above | 7 | 18,538 | Passed |
| 3 | 703: all | 24 | 28,300 | **Failed**: the wait for a repair timed out. No other violation, and the copies were equal afterwards. The harness took its expected bytes from the damaged disk, and included unlisted files |
| 3 | 703: the 12 remaining faults | 7 | 11,473 | **Failed** in the same wait, for an unlisted file of a killed writer. No other violation. It now waits for listed files only |
| 5 | 705: files, partitions, resumes, disks, membership | 17 | 21,068 | Passed |
| 3 | 707: a rolling upgrade from 0.4.0, a crash, a resume, corrupt files | 4 | 7,284 | Passed |
| 3 | 703: four of the remaining faults, on 02bad4ac | 4 | 2,134 | Passed |

Each passing run detected 60 of 60 planted violations. No run completed the whole schedule, and none had `store recover`, a restore on new machines or a resume from an old disk.
**Erasures were rare**: the last four runs completed two in all, probably because the search and the reinstatement still run in the harness's event loop.

By hand, three nodes with 2M uploads and 3,000 more a second kept every receipt and count through these steps: damage to a different page of each copy with all runs deleted, an erasure while a node was down,
and a resume with that node as a survivor. Afterwards, neither their files nor a backup named an erased device.

The hostile server ran with one pair, so times were not compared. All 43 cases of the Python SDK and the first 13 of the TypeScript SDK passed before the run's limit of 16 minutes.

## The whole schedule, the shared reads and starts in an outage

A third model that wrote none of the code moved the erasure's search, the reinstatement and the import of orders into processes, and added checks of counters, personal slates, a resume from old disks
and [starts in an outage](startup-snapshots.md). The runs had six cores, often beside another cluster or a test suite, with disks in memory. So no run tested `fsync`.

| Nodes | Seed and schedule | Code | Faults | Acknowledged | Erasures | Result |
|--:|---|---|--:|--:|--:|---|
| 3 | 801: all | 31e690df | 3 | | | Stopped, to change the harness |
| 3 | 801: **all**, with `store recover` | The same | 36 | 35,680 | 48 | **Failed** by false alarms 1 and 2 |
| 3 | 804: a resume from old disks | f7b75329 | 3 | 5,884 | 7 | **Failed** by false alarm 3. Its history passes the corrected check |
| 3 | 805: `--upgrade backup` from 0.4.0 | The same | 4 | 8,468 | 6 | Passed |
| 5 | 803: all | c5db5bd9 | 8 | 14,797 | 18 | **Failed**: the steps of `suspend an import` timed out |
| 3 | 806: a restore on new machines | With counters | 1 | 4,515 | 6 | **Failed**: the restore's steps timed out |
| 5 | 803: **all**, with a restore on new machines | With the shared reads | 37 | 46,999 | 46 | Passed |
| 1 | 807: three faults, a third of the clients | With personal slates | 3 | 774 | 5 | Passed |
| 3 | 808: the starts in an outage, a third of the clients, zones | With startup snapshots | 3 | 4,149 | 11 | Passed |
| 3 | 811: **all**, after a rolling upgrade from 0.4.0, with a resume from old disks | 4da99096 | 40 | 55,782 | 12 | **Failed** by false alarm 4. Its history passes the corrected check |
| 3 | 810: nine faults with `store recover`, zones | 29fee4c3 | 9 | 15,028 | 18 | Passed |
| 3 | 812: two resumes from intact disks and two other faults, zones | 25998b21 | 4 | 9,732 | 12 | Passed |
| 3 | 814: a restore, lost files and an empty disk | The same | 3 | 7,708 | 13 | Passed |

The two timeouts came while both clusters shared the cores, and each harness got a quarter of one. Neither run had another violation, and both faults completed in the next run, alone. The commands were not logged yet, so starvation is only the likely cause.
Each passing history detected all 60 to 63 planted violations. In seeds 808 and 811, nodes that had started in an outage answered 600 syncs, all with the removal, and never answered the revoked device.

| # | False alarm | Correction |
|--:|---|---|
| 1 | The store held 21 identifiers after an erasure. Its search ran between a recovery and its epoch, so the erasure had probably been confirmed by the lost majority. Its own time was not recorded | An erasure that overlaps the lost period is exempt, because the manual says to repeat it |
| 2 | Frozen weights had another tag. The device had lost a response with the same digest of the rules and a later tag | The check keeps rules by digest and tag |
| 3 | An upload was `stale`, and then acknowledged. The resume had lost the version that made it stale | Refusals in the lost period are ignored |
| 4 | Six devices had two comparisons in a round. All had been erased and reinstated earlier, and a resume repeats those erasures | Not a false alarm, although the check excused it at first: [a bug](erasure-bounds.md), since fixed |

| Finding | State |
|---|---|
| In seed 811, 78 erasures in 20 minutes failed with `a backup keeps the old values readable`. A crash had interrupted the harness's snapshot, and etcd restarts a lease at each election, so its hold ended only two minutes after the last fault | An erasure now [ends a hold that is not renewed](bug-erasure-during-backup.md#after-an-interrupted-backup) |
| A holder logs a copy as damaged if an erasure has just deleted it, until it reads the list again | It now logs a missing copy only if the next list still has its file |
| Every copy of a file is lost | [Fixed](bug-lost-files.md) |

**The hostile server** passed all 94 cases with one pair, on f7b75329. With five pairs, on 4da99096, **two failed**:

- In Python's `privacy parameters`, the next sync of active devices was 0.15 s later in three steps, while a cluster started on the same cores. Two repetitions passed. Ending the active devices' sessions 0.3 s late
  gave the same delay in other steps, and a barrier before the end of a session removed it. So the harness probably caused it, and it now has that barrier.
- In `cursors and sizes` over a WebSocket, one device sent a sync by POST, at a load average of 220. The cause was not found.

Both passed on 25998b21, with the barrier.

## The last check

A fourth model that wrote none of the code compared the manual with the check, and tried the remaining promises with real processes. The runs had six cores of a busy machine, with disks in memory.

### Promises outside the recorded check

| Promise | Trial | Result |
|---|---|---|
| A gateway node that gets its reads from a stream has each removal | Three store nodes and two gateway nodes. Each store node's follower paused or killed, and its supervisor paused | 1,080 syncs on both ports, none with a removed item |
| The same | All five followers paused, until their supervisors replaced them | **Violated** in three of three trials: gateway nodes answered 1 to 25 syncs without a removal that was at least 9 s old. After f75fb9f8, none in four trials |
| An outage delays no sync, after that fix | Two or three members paused, and two or three store nodes killed | All 1,175 syncs were answered, within 0.06 s |
| A personal slate shows no outdated offer | A removal, a repricing and a withdrawal of consent | Holds |
| The same | A resume from an old disk, which lost the slate's revision | **Violated**: 59 of 59 items kept their lost price until the next renewal. After 5fb3becd, all are withheld |
| A node that starts in an outage has every removal, revocation and switch | A gateway node restarted beside a running one, and one store node started alone | The first had all three. The second answered no sync, because it cannot see the other disks |
| The retry port applies the same rules | A revoked device and removals, also in an outage | Holds |
| A device stays in its pool, and `store status` names a zone with a majority | 200 lists of gateways in three pools | Holds. The choice of another zone inside a pool was not tried |
| Gateway nodes serve the backend's lookups, and nothing else | A credential for metrics, also in an outage | Holds |
| An erasure that reports success is complete, unless a declared loss of data includes it | See below | Holds |

No fault run checks the time and the load of the retry port in a surge, the intervals of private metrics, the rankings of surfaces, or the loss of every copy of a file. Each has tests of its own.

### The two failures on three nodes

Seed 811 had found [a real bug](erasure-bounds.md). Seed 801's history no longer exists, so its first alarm was reproduced step by step, with eleven devices and a search of the store after each step.

| The erasure | Its result | Identifiers between `store recover` and its epoch |
|---|---|---|
| Before the survivor stopped | Success | None |
| On the majority that was then lost | Success | **All**, which is the alarm. The manual says to repeat it |
| Between the recovery and its epoch | Refused | All |
| Six that were suspended across the recovery | Each failed | All |

Only the documented loss gave both a success and the identifiers. But the exemption was wider than that: it also covered a command that began before the loss and succeeded in the new epoch. It no longer does.

### A leak that the hostile server missed

A copy of each SDK deferred some work for each dwell to its network thread. A server sees that as a late reaction after a session. Each cell is one run of five pairs and four steps.

| Deferred work in a session | Without the barrier of f3415d54 | With it | Now |
|--:|---|---|---|
| None | | No alarm | No alarm |
| 0.16 s | Missed on all three transports | Missed on all three | Found on all three |
| 0.48 s | Found in Python, in one step. Missed over a WebSocket | Missed in both | Found in both |
| 0.96 s | Found in both | Found in both | |

So the barrier weakened the check, and the fixed 0.8 s before it had always hidden most such work. The reaction was also timed only from the return of `end_session`, and the sync after a session not at all.
Now the active device ends its session directly after its last event, and only its idle partner waits. The real SDKs passed all 24 timed cases, beside a cluster on the same cores.

### The POST over a WebSocket

An SDK repeats a late sync by POST, and stays with POST once it has abandoned a request on its WebSocket. Two **idle** devices reproduce the alarm if one is suspended as its response is sent.

| Suspension | The step | Result |
|--:|---|---|
| 0.5 s | May be refused or installed | No difference |
| 2.5 s | The same | **One sends a POST.** The check cannot tell that hedge from the retry after a refusal |
| 2.5 s | Must be installed | No difference, because the check answers the hedge too |
| 6 s | The same | **One sends a POST**, after the timeout of the first attempt |

`cursors and sizes` has such steps, and sends ten responses of 64 MiB at once, for which the other devices wait. So a delay explains the alarm without any behaviour. Which of the two occurred is unknown.
The check is unchanged, because an exemption could hide a real difference. It needs cores on which no device waits for 2 s.

### Runs

Every run is listed. The release's code is 4d1e06cc. The machine's load average was 50 to 200 on 32 cores, and disks were in memory, so no run tested `fsync`. No run had the native hosts.

| Nodes | Seed and schedule | Code | Faults | Acknowledged | Erasures | Result |
|--:|---|---|--:|--:|--:|---|
| 3 | 900: **all**, with partitions, zones, `store recover` and apps of 0.4.0 | cb31e444 | 39 | 43,027 | 17 | Passed |
| 3 | 902: two resumes from intact disks and two crashes | With the bounds of erasures | 4 | 9,228 | 14 | Passed, without the exemption of d80eb28e |
| 3 | 905: a rolling upgrade, changes of nodes and a resume from old disks | a5879db4 | 6 | 15,979 | 12 | Passed |
| 5 | 904: eight faults, with zones | a5879db4 | 7 | 12,960 | 15 | **Failed** in the eighth: [the store waited for the operator](bug-store-waits-after-eviction.md). That bug is open. Without a store, the other checks could not run |
| 3 | 907: `--upgrade backup` from 0.4.0, and two faults | 099b07e9 | 3 | 9,221 | 6 | Passed |
| 3 | 912: **all**, with partitions and `store recover`, after `--upgrade rolling` from 0.4.0 | 4d1e06cc | 40 | 41,920 | 59 | Passed. The slowest recovery took 30 s |
| 5 | 911: **all**, with partitions and a restore on new machines | 4d1e06cc | 40 | 49,219 | 75 | Passed. The slowest recovery took 34 s. It had twelve cores for its last twelve faults |

Each passing run detected all of its 63 or 64 planted violations. Seed 911 had the fault that failed seed 904, whose bug needs a rare order of events.

**The hostile server passed 91 of 94 cases** on 4d1e06cc, with five pairs, on cores that a cluster shared. All 43 of the Python SDK and all 70 attacks passed.

| Failed case | Alarm | Cause |
|---|---|---|
| `skewed costs`, on both transports of TypeScript | The first ranking took 67 to 91 ms when active, and 9 to 25 ms when idle | **An overestimate.** The app reports the lower of the wall time and the CPU time of all threads, which includes the compiler's. The ranking thread used 15 to 34 ms and 3 to 15 ms |
| `skewed costs` and `compact changes` over a WebSocket | Devices differed in which sync used POST | **Not established.** A second cluster had just moved onto those cores, which suggests the late sync above, and at least one of those devices was idle. It did not recur in six runs of each |

The first alarm recurred in 4 of 10 more runs, also on idle cores. It did not in four with the earlier harness, so the new barrier probably causes it: all active devices now rank at once, which lengthens their wall time.
With the thread's own time from `/proc/thread-self/schedstat`, a copy passed four of four. That change came too late for a review, so it is the next step, and the alarm remains.
The difference of about 20 ms is real, for the first ranking in a process, after 300 hidden items in a hostile library of 65,280.

With all ten devices on one core, `compact changes` also separated the two kinds by 0.2 to 0.3 s. The check does not support so few cores, and I did not find out whether a single slow phone would show that.

**One more run, on idle cores.** Each SDK had twelve or more cores to itself, with the same checks and SDKs. All 51 cases of TypeScript passed. Python's run was stopped after 29 of its 43, which passed.
One pass neither explains the POSTs nor removes the overestimate.

### Seeds

`splitrank simulate-seeds` passed seeds 1 to 2,000 on the release's server code, and `make test-procedures` all 121 pairs.

With `SPLITRANK_SEED_COUNT=500`, about 40,000 cases of the seeded tests ran on commits from cb31e444 on. Of the 71 tests that take a seed as a parameter, 38 ran all their seeds, and the native hosts' test none.
The other 32 were stopped after 49 or more cases each. Two cases failed, and in both the test was wrong.

| Test and seed | Cause | Change |
|---|---|---|
| `test_index.py`, 162 | 302 colliding rows took over 0.5 s to read, so the aggregator asked for a retry. The test allows that only for a damaged run | Its reads may finish. Another test covers the timeout |
| `test_interleavings.py`, 489 | The run ended before the log had a file, which the test requires | It continues until there is one |
