# Deterministic simulation

## Problem

Fault tests used real processes and clocks. A run took minutes, and a failure could not be replayed. The defects of release 0.2.0
were mostly in combinations of procedures, such as a restore after a replacement, that no test had paired.

## Where to cut

| Option | Edits in the server | What runs | Result |
|---|---|---|---|
| Patch `time`, `os.urandom` and asyncio; one loop; a map as the store | None | Services as tasks | A prototype took 7 CPU seconds for 930 s. All nodes share a clock, a "kill" is a cancellation that runs cleanup code, and no supervisor runs |
| Pass an `Environment` to each constructor | Most signatures | The same | Not built |
| **A context variable for the clock and randomness, and one event loop for each process** | One name at each call site | Unmodified supervisors, children and commands | Chosen. Three idle nodes take 34 ms of CPU for each second |

asyncio already reaches sockets, threads, signals and child processes through the running loop, so none of those call sites changed.
A suspension holds a loop's callbacks, and a kill drops them.

etcd is replaced below gRPC by a model that takes its flags and writes its log format. The real client, the decision table and the
log reader therefore run, and an old disk is a copied directory. The model passes `tests/store/test_contract.py`. Its Raft messages are
lost or delivered at once, and it has no snapshots, lease expiry or alarms. A power loss drops only etcd's commit index.

## Cost

The aim was 1 to 2 CPU seconds for a seed. It is missed: 200 seeds averaged 6.1 s for 64 s of virtual time, on a host whose load was
twice its core count. The profile is flat, and most of it is the nodes' own polling: control processes 20%, supervisors 19%, the etcd model 16%,
gateways 13%, the fleet and the checks 11%, followers 8%, the network 7%. Without supervisors and the model, a seed would still take over
half of that, and would find none of the recovery defects. Shortening the faults' interval from 40 s to 24 s cut the mean run from 82 s to 64 s.

## Sources of different traces

| Source | Remedy |
|---|---|
| asyncio iterates over sets of tasks, which hash by address | Tasks hash by creation order |
| A frozen msgspec struct's hash varies between processes, whatever `PYTHONHASHSEED` is | Two sets of blob references are no longer iterated |
| A task with an empty `Context` read the system's randomness | Each loop sets its `Environment` in any given context |
| A gateway's weight followed the host's core count | A virtual process has one core |
| Garbage collection runs finalizers | It is off during a run |
| String hashes, the vector code of NumPy, OpenBLAS and glibc, and the user's name | Seeds run in child interpreters that pin them |

The second to fourth were found by comparing two runs' callbacks. Traces were compared between two machines, and with other core sets,
hash seeds, time zones, users and preceding seeds.

## Reverted fixes

`python -m benchmarks.reverted_fixes` restores each defect of 0.2.0 by a small edit. No check was written for one of them. To save
time, these runs took only the seeds whose drawn faults or commands are relevant, in order. The numbers are those of commit 17749f2,
where each failing seed passes with the fix.

| Defect | First failing seed | Relevant seeds run | Violation |
|---|--:|--:|---|
| An erased device gets no syncs | 3 | 1 | A device that nobody revoked is refused |
| A recovery reuses receipts and version numbers | 24 | 2 | A ready gateway serves a lower revision than was acknowledged |
| A recalled item returns with the next file | 24 | 3 | An acknowledged change is gone |
| A restore revives a revoked credential | 36 | 2 | The admin API accepts it |
| After a replacement, empty nodes wait for the removed one | 86 | 4 | The cluster does not recover |
| An import overrides a concurrent change that leaves the stored item as it is | Not found | 30 | |
| A restore drops the backup's access records after a change to the empty store | Not found | 18 | |

The last two need a particular command within a window of about a second. Starting commands at random points of each other's
execution did not expose the first of them either.

On commit aaaeb5a, with seeds 1 to 200 in order, the first six rows failed at seeds 3, 71, 16, 195, 86 and 183. The last was still not found.

## New defects

1. **A suspended import replayed a removal that a later import had overridden**, which no serial order explains. An import now advances the
   journal positions of those that wait.
2. **`store recover` reported lost uploads as counted.** An isolated leader held an uncommitted batch 5. The majority acknowledged
   another batch 5, and was lost. The recovery committed the survivor's whole log, so the majority's receipts named a batch that existed.
   [The recovery](recovery.md) now discards the end of a log that a lost quorum may have replaced.

3. **The checker's reference library related an empty slot to slot 0**, so seed 276 failed check D1 at f1a24a5 although the device was right.
   It zeroed the slot's `related_slots` instead of setting them to `NO_SLOT`.

The next ones needed thousands of seeds. Of the first 3,000, eight failed.

4. **A power loss just after `store add-node` asked for the override with intact disks** (2 seeds). A node had recorded the new member under its
   URL, before it knew the node's name, and then waited for a report from that URL.
5. **With a log group, a backup lacked the uploads of a version that was published during it** (1 seed), so that version could not be audited
   after a restore. My first guess was retention, and I nearly excused it in the invariant. A backup now copies the versions first. That alone
   lost uploads if the backup was suspended for days, which the exhaustive interleavings found, so such a backup is refused.
6. **One lost report made the leader evict a leaving node that the quorum needed** (1 of 1,800 later seeds).

The other five of those eight were errors of the harness and the checker: the simulated operator did not repeat a suspended command, and the checker
trusted the clock of a skewed publisher. Then 47 of 3,000 seeds failed after the recovery began to read etcd's database. Most of them were a gap
in the model, which had no database, and a refusal by the empty store, which was withdrawn.

## What stays

`tests/admin/interleavings` stays. It suspends each operation at each store call, across days of retention, blob collection and
competing restores, none of which a seed of one minute reaches.

## The simulator's lag

`workloads/simulator-lag.toml` has 1M items and one simulator process. The aim is a lag p99 under 10 ms with 300 full or 5,000 light clients.

| Design | Machine | Clients | Lag p99 |
|---|---|---|--:|
| Each install runs to its end | Loaded | 300 full | 137 to 1,030 ms |
| Every install yields to the loop each 2 ms | Loaded, 150,000 items | 300 full | 34 ms |
| The same | Idle 8-core VM, one run each | 300 full | **12.7 ms** |
| Only installs with packs yield | The same | 300 full | **15.5 ms** |
| Every install yields | The same | 150 full | 7.3 ms |
| The same | The same | 5,000 light | 1.6 ms |

In the first design one fill took 609 ms, and so decided the p99 by itself. The rest is queueing. The 300 clients show 117 viewports a second. On the
loaded machine each took 3.4 ms, about two thirds of it in the SDK's ranking, which is 43% of a core. An M/D/1 queue with those values alone has a
p99 wait of about 9 ms. Installs, training and app starts add 7% in steps of 6 to 20 ms. So the aim needs a faster ranking, or about 200 full
clients in a process. The product slices only installs with packs, so that a removal takes effect on arrival.

A run that lagged by seconds still passed, unless its workload bounded the lag, and the number of processes aimed at 300 full clients each. A workload with a bound on a duration now gets twice as many,
as in the row with 150. That bound also implies one on the lag, of half its size. A fixed 10 ms would fail runs whose durations are seconds, and a default for every workload would make the tests
depend on the machine's load. The other durations are only marked. A workload is refused if its estimated cost exceeds twice the cores, because the estimate is not closer than that.

With 50,238 scrolling devices, the lag's p99 was then **5.1 ms**, in one run of commit 4d1e06cc on 24 cores of an EPYC. The simulator chose 11 processes, of which the busiest used 36% of a core.
That was `workloads/headline.toml` with `scrolling_count=50000`, 100,000 items, a warm-up of 45 s and a duration of 70 s, which includes the release but not the machine's loss. The run missed its bound on adoption,
for which it was probably too short. Neither the earlier number of processes nor a higher time scale was run there.
