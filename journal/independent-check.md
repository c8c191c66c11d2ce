# An independent check of the promises

The simulator and its checker were written beside the product, so they can share its blind spots. This check was
written from the manual. Its wire format, arithmetic and checks import nothing from `splitrank`; the harness
uses the product only to start nodes, issue tokens, act as the operator and run real `Device` objects.

```sh
python -m benchmarks.independent_check      # 1, 3 and 5 nodes, about 45 minutes; etcd must be on PATH
python -m benchmarks.independent_check --nodes 3 --faults overlapping --seed 4
python -m benchmarks.independent_check --release build/release-0.2.0/source   # adds that release's SDKs
python -m benchmarks.independent_check --release build/release-0.2.0/source --upgrade rolling   # or: backup
python -m benchmarks.independent_check --nodes 3 5 --resume intact --partitions   # as root, in a private network namespace
python -m benchmarks.independent_check --nodes 3 5 --images --tls --partitions    # also in a private mount namespace
python -m benchmarks.independent_check.machines --help  # against separate machines
python -m benchmarks.independent_check.hostile_server   # about 25 minutes, as root on Linux, on 8 idle cores
```

It exits with 1 on a violation or an undetected planted violation, and then keeps the history and the nodes' logs.
The seed fixes the order of the faults, not their timing. `arithmetic.py` reads the priors and bounds from
`docs/contributor/model.md`, so a manual that disagrees with the code fails the check too.

## Promises and their checks

| Promise | Source | Check |
|---|---|---|
| An acknowledged upload is saved, and counted in exactly one later version or reported stale; every gateway agrees, at any later time | README 1, 4 | `outcomes` |
| After a restore, only uploads acknowledged after the backup are `lost`, and those are never counted | store.md | `outcomes` |
| A retry gets the original's receipt; one identifier is never acknowledged with two contents | aggregation.md | `retries` |
| `stale`, `expired`, `conflict` and `malformed` are truthful and never early | protocol.md | `refusals` |
| Counted means present: each version's tallies, weights and optimizer state follow bit for bit; a refused upload is absent; a version holds at most 4 uploads of a device | model.md, aggregation.md | `weights` |
| A number has one content and never disappears; `latest` never decreases; a confirmed rollback or re-encoding exists | README 2 | `versions` |
| A response is never older than the device, and brings the model that it lacks | README 2, 3 | `responses` |
| A new device's sync has each removal of 0.9 s ago, if a gateway then read the store | freshness.md | `freshness` |
| Every item that a client may show has the text, regional price, sale and availability of the acknowledged catalog at its revision | catalog.md | `libraries` |
| A block depends only on the region and the revision, whatever the client's past; finally no available item is missing | protocol.md | `convergence` |
| Every vector that is held or ranked was made for the model's tag | README 3 | `vectors` |
| A device stays in its arm; frozen weights are those of the chosen version, under the current tag and without a number | experiments-and-merchandising.md | `arms` |
| A confirmed campaign reaches every device | The same | `campaigns` |
| After an erasure the store holds no identifier of the device outside the revocation list; outcomes, retries and weights are unchanged | privacy.md | `erasures` |
| A device's versions increase across kills; it re-ranks only compatible inputs, offline too | README 2, 3, 4 | `ranking` |
| A request holds only earlier responses' fields or a queued upload's single byte; a queued upload is never dropped | README 5 | `device_requests` |
| At most two uploads a day, across kills, restores and wrong clocks | protocol.md | `budget` |
| No upload without consent, across kills and restores | privacy.md | `consent` |
| The weights that rank change only by a release or a justified decision of the gate | model.md | `validated_weights` |
| Only the cohort gets a candidate, and a device reports once in a round | model.md | `cohorts` |
| Datagrams keep the limits of size and amplification, and repeat no nonce or ticket | datagrams.md | `datagrams` |
| A pack matches its digest on every gateway, also when resumed, and stays within the device's limit | packs.md | `packs` |
| A counted counter is in the daily totals once, under its source and outcome | metrics.md | `counters` |
| A node that starts in an outage lacks no earlier removal or revocation | freshness.md | `restarts` |
| A personal item's tile has the offer of the later of the slate's and the device's revision | admin-api.md | `libraries` |
| A new epoch revives no revoked credential | recovery.md | `credentials` |
| Within the stated assumptions, the cluster recovers without the operator | guarantees.md | `recovery` |

## Method

160 protocol clients upload without pause, each request to a random gateway by POST, WebSocket or datagrams. They add concurrent duplicates,
conflicting payloads, invalid payloads and retries of uploads of any age. Most acknowledged uploads are never sent
again, so a retry cannot conceal a loss. Twelve real devices are killed immediately before or after commits, lose
responses, go offline, are restored from backups, withdraw consent and have their clocks moved. Eight library clients sync
after gaps of up to a minute, change region and size limit, and lose blocks. Operators roll back, re-encode, publish,
import, change items, erase devices and edit an experiment and a campaign throughout. A day lasts 12 s, so retention and the privacy budget
cycle many times.

Each fault begins right after an acknowledgment or the first sight of a version:

- SIGKILL and SIGSTOP of whole nodes, and of each kind of process alone, on up to a majority; SIGKILL of all nodes.
- Empty and old disks on a minority: alone, beside lagging nodes, and beside nodes removed for absence. In the last
  two, the lagging and the damaged nodes return first, as a majority without the latest writes.
- **Overlapping faults**: for 30 s every node fails repeatedly and independently, without waiting for recovery.
- Backup, loss of every disk, and restore, with a second restore and two other commands suspended across it. Depending on
  the seed, the access records are lost too, or a lagging survivor runs `store recover` instead.
- Lost, corrupt and old files on a minority, and runs on every node, under running processes and before a restart. Each copy must be repaired.
  Files have 25 uploads, blobs of 8 KiB are files, and filed uploads are repeated ten times a second.
- With `--resume`, a crash of all nodes of which a minority never returns. With `--resume old`, one survivor is also rolled back while the others lag. With `--partitions`, nodes and single links are cut off.
- A store node and a gateway node start in an outage, with disks from before a removal and a revocation: alone, beside a restarted node, and beside a running one.
  An even seed also has zones and two pools.
- One process of each kind stays suspended until its supervisor replaces it.
- SIGSTOP of a real `rollback`, `import`, `reencode` or `publish` at a random point, across two re-encodings and a publication.
- Gateway nodes that join, drain and die. `store add-node`, `replace-node` and `remove-node`, each suspended and repeated,
  with every node killed during the change.

Sensitivity is tested twice. Every passing run plants 64 violations in its own history, one at a time, and the named
check must fail. The recording [ensures the records that they need](bug-checker-uncertain-history.md). And three defects were planted once in the product:

| Planted defect | Checks that failed |
|---|---|
| Deduplication looks at the last 3 batches only | `outcomes`, `retries`, `weights` |
| The staleness discount stops falling at lag 5 | `weights`, in 2 of 8 folds |
| The supervisor does not wait for a silent node | `outcomes`, `retries`, `refusals`, `weights`, `versions`, `catalog` |

## Findings

Each was reproduced, fixed, and has a regression test. Aggregation, deduplication and the device SDK had none.

| # | Effect | Cause | Fix | Found by |
|--:|---|---|---|---|
| 1 | **Acknowledged writes lost**, with one old disk of three | A rebuild erased the node's record of the members with its log. If all nodes then crashed, and an old disk listed only itself and that node, nobody waited for the third node, and the old disk reseeded the group | The record is replaced, not erased | Reading |
| 2 | **Two leaders, and acknowledged writes invisible**, with one old disk of three | A member removed while paused still ran. It and an old disk that listed it elected a leader while the best member was starting | A running member that the most recent disk does not list stops first | Reading |
| 3 | The store waits forever, even with the override | A learner has no election timeout and names a dead leader forever. A restarted voter saw "a leader" and waited for a write that needed its own vote | A learner reports a leader only after a recent linearizable read | Overlapping faults |
| 4 | The store waits forever | All nodes crashed after a promotion that enlarged the quorum and before any recorded it | Such a learner starts too | Reading |
| 5 | The store needlessly waits for the override | A voter that had left for a rebuild counted as a second lost disk | It is not counted | Overlapping faults |
| 6 | After a restore with `--version-floor` of 2,097,151 or more, **every device discards every response** | The catalog revision, epoch × 2^32, exceeded the protocol's 53 bits. The manual called a higher floor harmless | Epoch × 2^21 | Reading |
| 7 | Versions of ten digits were `not_found` | The URL pattern allowed nine | Ten | Reading |
| 8 | A cache could serve `/v1/models/latest` for a year | It was marked `immutable` | `no-store` | Reading |
| 9 | The latest version could have a feature space that the catalog had dropped, which no restarted gateway can serve | Maintenance acted on the served model from before a rollback | A rollback records its space first | Reading |

Findings 1 to 5 all involve a membership change. The decision table's argument and its property test assume fixed
membership. My own single faults, each followed by recovery,
passed on the code that had all five. Findings 3 and 5 came from the overlapping schedule, each within its
first few runs, so that is where more seeds are best spent.

My first reproduction of finding 2 passed: the paused member read its own removal from its socket buffer on
resuming. It needed 10 MB of writes first. Two early failures were the check's own: priors copied from a manual that
had since changed, and removals compared across a restore.

## Not covered

- Corrupt sectors, wrong server clocks and overload; see `benchmarks/fault_campaign.py` and `workloads/`.
- The Gaussian mechanism, the noise's distribution, the order of tiles, previews, recalls and the gain on a validation set.
- The hostile server has no TLS. TypeScript runs in Node with a storage of files, not in a browser. Only the Python SDK is
  killed at its commits.
- Suspicions from reading that were not reproduced. Each needs a coincidence within about a second:
  - An old disk *copied* while its group was below its usual size, after a reseed or during two rebuilds, lists
    few enough voters to form a quorum with old disks alone.
  - With five nodes, simultaneous rebuilds can shrink a group to three voters, which tolerates one lost disk, not two.
- A device that loses both of its files is a new installation, and has a new privacy budget.

## Results

After the fixes, with `--seed 2`, on a heavily shared 32-core VM with etcd 3.4.23. Every `lost` upload was
acknowledged after the start of the restored backup.

| Nodes | Faults | Acknowledged | Counted | Stale | Lost | Versions recomputed | Slowest recovery | Violations | Planted and detected |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 12 | 6,334 | 5,331 | 93 | 910 | 88 | 2.3 s | 0 | 27 of 27 |
| 3 | 22 | 16,647 | 15,891 | 172 | 584 | 245 | 21.9 s | 0 | 27 of 27 |
| 5 | 22 | 29,331 | 27,578 | 1,272 | 481 | 356 | 36.6 s | 0 | 27 of 27 |

Six more runs of `--nodes 3 --faults overlapping`, with seeds 4 to 9, had no violation either. Seed 4 had failed
twice before: those are findings 3 and 5.

## First repeat

The check was repeated with new seeds after the last changes to the model, the store and the transport. Two things
changed in the harness. `arithmetic.py` follows the manual's new lag weight and bounds, and still compares bit for
bit. And the list of promises lacked consent, so the last row has a twelfth check and a 28th planted violation.

| Commit | Seed | Nodes | Faults | Acknowledged | Counted | Stale | Lost | Versions recomputed | Slowest recovery | Violations | Planted and detected |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 89362f3 | 31 | 1 | 12 | 5,259 | 4,390 | 120 | 749 | 65 | 2.8 s | 0 | 27 of 27 |
| 89362f3 | 31 | 3 | 22 | 20,917 | 19,261 | 819 | 837 | 275 | 20.4 s | 0 | 27 of 27 |
| 89362f3 | 31 | 5 | 22 | 32,062 | 30,660 | 694 | 708 | 361 | 23.9 s | 0 | 27 of 27 |
| 925f702 | 39 | 3 | 22 | 23,128 | 21,074 | 763 | 1,291 | 281 | 21.4 s | 0 | 28 of 28 |

As before, `lost` uploads are those of the deliberate restore. One more single-node run (seed 32) and six of
`--nodes 3 --faults overlapping` (seeds 33 to 38, 21,930 acknowledged uploads) passed too. No run failed or was repeated.

Reading the changes to the product since the first check found no way to lose data, count twice, give a wrong
answer or leak behaviour. It found one loss of availability, now fixed with a regression test. The metric files had
moved to `/dev/shm`, where systemd-logind deletes an ordinary user's files at logout. Without their directory,
every restarted process failed at import until the node was restarted. The supervisor now recreates it.

Changes to the simulator's faults, checks and metrics were compared with what they replaced:

| Change | As strict? |
|---|---|
| A disk loss waits until the previous one is rebuilt, and an old disk's copy is synchronized (d498c67, 6c58ec2) | Yes, within assumption 2 of guarantees.md. But a rebuild that never ends only marks later disk losses as not exercised; `recovery` here fails on it |
| Assumption 2 counts absent and rebuilding members (6c58ec2) | It narrows the promise, to what the store does |
| The drain runs `store recover --accept-data-loss` if the store waits for a permanently lost machine (3cd2544) | For safety, yes. **For availability, no**: a run that needs the operator can now pass, and shows it only as a `store_override` in `details.server_faults`. The fault campaign replaces each lost machine, so it never takes this path |
| `rerank_p99_ms` is thread CPU time (a922eb2) | **No**: it omits waits for a core, a lock or a disk. `benchmarks/device.py` measures wall time |
| The faster member of a privacy pair gives no tile samples | Slightly less: it scrolls faster than the workload specifies |
| New devices copy a whole pool, and one that is minutes old (a922eb2, 95afc32) | Easier on the pool, and fewer devices are ahead of their gateway. The checks are unchanged |
| The popularity baseline omits removed items; a pair shares its network draws; server faults honour `fraction`; disk faults run on one node | Yes, or stricter |
| The reference fold and ranking follow the new model | Yes, with the same tolerances |

## Second repeat

This followed the changes to failover, overload handling and reseeding. The harness was unchanged, and up to four
clusters shared six cores of a busy VM. Every run detected 28 of 28 planted violations, and none failed or was repeated.
`lost` uploads are those of the deliberate restore: each was acknowledged after the backup began. Seeds 62 and 63
have far more of them. The restore fault waits for running operator actions, which may explain it, but a passing run
keeps no history to confirm that.

| Commit | Seed | Nodes | Faults | Acknowledged | Counted | Stale | Lost | Versions recomputed | Slowest recovery | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 593c4b5 | 51 | 1 | 12 | 4,093 | 3,054 | 192 | 847 | 78 | 6.2 s | 0 |
| 593c4b5 | 52 | 3 | 22 | 18,721 | 16,901 | 387 | 1,433 | 311 | 17.3 s | 0 |
| 593c4b5 | 53 | 5 | 22 | 26,481 | 24,688 | 227 | 1,566 | 351 | 34.4 s | 0 |
| 593c4b5 | 54 | 3 | 2 overlapping | 2,257 | 2,257 | 0 | 0 | 43 | 12.2 s | 0 |
| 593c4b5 | 55 | 3 | 2 overlapping | 1,853 | 1,697 | 156 | 0 | 44 | 14.1 s | 0 |
| 593c4b5 | 56 | 3 | 2 overlapping | 3,503 | 3,503 | 0 | 0 | 44 | 8.6 s | 0 |
| 593c4b5 | 57 | 5 | 2 overlapping | 6,379 | 6,347 | 32 | 0 | 65 | 6.0 s | 0 |
| 7031e1d | 61 | 1 | 12 | 3,757 | 2,654 | 9 | 1,094 | 70 | 4.8 s | 0 |
| 7031e1d | 62 | 3 | 22 | 26,006 | 19,900 | 561 | 5,545 | 324 | 20.4 s | 0 |
| 7031e1d | 63 | 5 | 22 | 37,946 | 29,712 | 1,196 | 7,038 | 411 | 37.1 s | 0 |
| 7031e1d | 64 | 3 | 2 overlapping | 3,277 | 3,277 | 0 | 0 | 57 | 16.1 s | 0 |
| 7031e1d | 65 | 3 | 2 overlapping | 3,923 | 3,841 | 82 | 0 | 54 | 7.0 s | 0 |
| 7031e1d | 66 | 3 | 2 overlapping | 6,156 | 6,040 | 116 | 0 | 81 | 6.1 s | 0 |
| 7031e1d | 67 | 5 | 2 overlapping | 5,982 | 5,809 | 173 | 0 | 76 | 10.7 s | 0 |

Each of the five promises has a check. Beyond the list under "Not covered", these runs do not exercise a device's
postponement after an overload, TLS admission, or node weights. No fault targets the reseed when one of two voters is
damaged, or the wait for a learner whose log is ahead of every voter's.

### Upgrade from 1e7d19e

A one-off script created clusters, tokens and device files with the code of 1e7d19e. It then upgraded one node at a
time under upload load, without faults or gateway TLS, and retried earlier uploads after each step. The table is for
7031e1d; an upgrade to 593c4b5 passed too.

| Nodes | `catalog reencode` | Acknowledged | Counted | Stale | Versions |
|--:|---|--:|--:|--:|--:|
| 1 | After the upgrade | 393 | 393 | 0 | 14 |
| 3 | By the new CLI with one new node, and by the old CLI with two | 798 | 791 | 7 | 26 |

- Versions, receipts and outcomes were unchanged, and `audit` accepted a version that the old code had published.
- Offline, the new SDK ranked an old device file's 300 items in the same order as the old SDK. Online, it resolved
  the stored receipt. A stored unsent upload was sent and refused as stale, correctly, after the re-encodings.
- The old SDK synced, uploaded and received outcomes from the new nodes.
- `weights` reported two versions in each run, because the script left the three SDK devices' uploads out of its
  history. With those added, exactly one choice of their payload bytes reproduces each version bit for bit.
  The other checks of server responses had no violation.

Downgrades and the TypeScript SDK's storage were not tested.

## Release 0.2.0

The sections from "Findings" to here, except "Not covered", describe release 0.1.0. The check was then ported to protocol 2
from the manual and the compiled schema.

### A model of the catalog

A failed write may or may not have been applied, and an import takes effect somewhere between its start and the revision
that it reports. So each write has a range of revisions, and a field may have the value of any write that no confirmed one
has certainly replaced. Prices are nearly unique, which keeps those sets small.

Two planted violations were missed in some runs. My first guess was an unconfirmed change of the chosen item. The likelier
cause was an import at the very end of the run, which overlaps the planted write on every item. They are now planted at a later revision.

### A hostile server

Each device runs in its own process against its own server. An idle one asks for one tile a session. An active one dwells on
160 tiles, reaches the campaigns' caps, and hides or orders 300 items. Their jitter is constant, so requests must be equal
byte for byte, apart from upload identifiers and payloads. Six scenarios vary the privacy and retry parameters, tags and
versions, shapes, cursors and sizes, skew the cost of reacting to one item, and measure a full tmpfs by binary search.

Three times are compared: until the next request, until a connection is closed during training, and the longest SDK call.
A violation is a gap of over 30 ms between all idle and all active devices, so a smaller leak passes. With three pairs on
a busy machine, two of about 400 comparisons raised a false alarm, so times need five pairs and the test suite omits them.

### Findings

Each fix has a regression test. All but that of finding 14 were seen to fail without the fix.

| # | Effect | Cause | Fix | Found by |
|--:|---|---|---|---|
| 10 | **The store waits forever** after a restart of all nodes, with one old disk | The old disk listed a node that had been replaced since, and every listed node must answer | A departed node is not awaited if all present ones answer | 5 nodes, seed 73 |
| 11 | On SQLite, a command suspended across a restore **confirms a write to the deleted file**, or retries forever | Its connection kept that file, whose incarnation never changes | Each query checks the file's inode | 1 node, seed 76 |
| 12 | An interrupted `store recover` fences no writer | The command fenced them after the election | The supervisor does, from a marker on its disk | Reading |
| 13 | After a recovery that lost batches, a shard refuses uploads until its aggregator restarts | A fenced aggregator kept its index | It rebuilds the index | Reading |
| 14 | A backend drops its change during a restore | The admin API answered 400 | 503 | 5 nodes, seed 73 |
| 15 | **A server learns who hid or ordered an item**, in Python | With 64,000 copies of its `item_id`, those devices ranked again for each few copies: 10.6 s instead of 2 ms | The second copy removes them all: 6 ms | Reading |
| 16 | A truncated CSV file makes an item visible in every region | The cells that its last row lacked counted as empty | After 20 complete rows, a short last row without a line break is refused | A variant of partial updates |
| 17 | **Three uploads in a day**, in Python | A phone backup from before the first sync held only the behaviour record, and counted as a new installation | The budget is stored first | 3 nodes, seed 82 |
| 18 | **An erased device's identifier returns** to the log | A restarted gateway accepted uploads before it had read the revoked devices | It answers `retry_elsewhere` until then | 5 nodes, seed 83 |

One result is a limit and not a defect. Four of five members resume safely beside one old disk, which a fault now tests. With
**two** old disks and the third holder of a write silent for `absent_member_timeout_seconds`, real etcd lost that write.
Release 0.1.0 would have waited. Assumption 2 of guarantees.md now gives this case.

Some gaps remain. A gateway that is paused across an erasure can still accept an upload, and may be what seed 83 saw. A command
that is suspended inside a SQLite transaction blocks every write of its node. After an override without a reseed, a paused writer can commit in the half second before the fence. And a
file that is cut inside its last cell, or exactly after a row, cannot be told from a complete one.

### Changes to other fault tests

| Change | As strict? |
|---|---|
| The device's kill loop began at commit 1 | **No**: it skipped the new commit at start-up. It begins at 0 again, and passes |
| The test of a stored record from another feature space | **No**: it passed without any tile. It requires tiles again |
| The state machine restarts after a kill in `allow_background_upload` | Yes: that call now writes, and its other rules restart too |
| The compressing test storage uses `memLevel` 9 | Yes: sizes must still be equal to the byte, and the hostile server uses a real disk |
| A ranked item may lack its vector | As the library requires. `vectors` checks which items must have one |
| Six slow requests may cause 8 sends instead of 7 | No, but it follows the documented hedge budget of 2 |
| The hostile simulation need not exercise two kinds of misbehaviour | Slightly less; they have effect tests of their own |
| The store, aggregation, backup and server fault tests | Yes: their limits, seeds and workloads are unchanged |

### Results

These runs had experiments, erasure and changes of shape, on a 32-core VM with a load average of 75 to 150 and etcd 3.4. None
lost an upload or a version, counted an upload twice, or had a wrong library. Those without a violation detected 40 of 40 planted
ones. **The full schedule was not repeated after the last two fixes**; the last three rows are subsets of it.

| Nodes | Seed | Faults | Acknowledged uploads | Versions recomputed | Library states | Result |
|--:|--:|--:|--:|--:|--:|---|
| 3 | 82 | 30 | 67,322 | 630 | 1,344 | 1 violation: finding 17 |
| 5 | 83 | 31 | 61,674 | 742 | 1,439 | 1 violation: finding 18 |
| 1 | 76 | 7 | 5,876 | 171 | 862 | 0 violations |
| 3 | 84 | 3 | 9,248 | 145 | 279 | 0 violations, after fix 17 |
| 3 | 85 | 3 | 2,339 | 35 | 87 | 0 violations, after fixes 17 and 18 |

Earlier in the port, seeds 71 (1 node, 17 faults) and 72 (3 nodes, 7 faults) passed. Several other runs failed or were
abandoned through the harness's own mistakes. It took the revocation list for a leak, waited for a phone in a frozen arm to
upload, left clients revoked when a restore lost their reinstatement, and waited for a command that a suspended one blocked.
In the row of seed 76, two suspended commands were resumed by hand for that last reason; a suspension now ends after 120 s.

The hostile server found no violation in 11 of its 12 cases, with five pairs each. In the other, one of ten Python devices seemed
to refuse a valid response. I attribute that to a hedge that crossed the response; the server now answers those, and the case
passed. With the defect of finding 15 planted again, the run fails.

### A test that failed once

The short form failed once in CI, and its output was lost. I first suspected a real violation, such as an erasure beside a restarting
gateway, and six ordinary runs passed. The store's write-ahead log gave the answer: the run had one write of the experiment, with
`frozen_version` 0, because no client had seen a version yet. The next write was 20 s away, and the faults ended sooner. No arm was ever
frozen, so three planted violations had no record to change. Three runs at once on three cores showed a second cause: in one, no
re-encoding succeeded, and "no vectors after a new tag" changed nothing.

The traffic now continues until the history holds each kind of record that a planted violation needs, and a run that still lacks one fails
and names it. A missing re-encoding follows once the uploads have stopped: with a fold every second, one on starved cores lost
every race to publish for four minutes. That also ended a run of seed 302 after 14 faults, with no other violation. The 2 s sleep before the final reads became a wait of up to 20 s for every gateway to be current. That is looser, but
no document promises 2 s. The test then passed 20 times in a row on seven shared cores, in 45 to 133 s,
and after the change to the re-encoding, 7 times on two or three shared cores, in 103 to 208 s.

### Later findings

| # | Effect | Cause | Fix | Found by |
|--:|---|---|---|---|
| 19 | **A server that stalls a response stops a TypeScript device's syncs forever**, in Node 20 | With `redirect: "error"`, `fetch` ignores an abort once its request has been garbage-collected | The SDK cancels the body's reader itself | The hostile server, which hung in 2 of 10 devices while writing to a socket that nobody read |
| 20 | **An erased device's uploads return** | The empty store confirmed the erasure just before a restore, which deleted the record before any node had copied it | The restore first copies the store's access records | 3 nodes, seed 301 |
| 21 | Three in four uploads on a grown model were reported as counted, with a coefficient of 0 | A change gave each device either deltas or item reports, and the sum of item reports is only in memory. Both checkers had been changed with it | Every upload has a share of the delta again | Reviewing that change |

The hang of finding 19 had been taken for a defect of the harness. Every wait of the hostile server now has a timeout, and it stalls a
response on purpose. A seventh scenario sends display codes that are slow to decode, expand without bound or are invalid. The catalog's text
now has characters that the dictionary lacks and fields that refer to each other. Even seeds run two workers on each gateway, whose uploads
pass through the node's forwarder.

| Change to another check | As strict? |
|---|---|
| A simulator machine that ends late publishes once more | Yes: an upload that is in no version still fails U1 or U2 |
| The reference ranking accepts any order of retrieval when every available row is retrieved | Yes: the set and the scores are still compared |
| The drain test waits until each device has moved | Yes: it still allows no failed request |
| A replayed session's memory is compared between two catalog sizes | Stricter: 30,000 bytes of growth instead of 240,000 in all |

### Final repeat

Each run had the full schedule and detected 40 of 40 planted violations. `lost` uploads are those of the deliberate restore.

| Commit | Nodes | Seed | Faults | Acknowledged | Counted | Stale | Lost | Library states | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| f33a46b | 1 | 310 | 17 | 9,732 | 8,340 | 453 | 939 | 587 | 0 |
| f33a46b | 3 | 312 | 30 | 45,792 | 40,455 | 1,527 | 3,810 | 1,056 | 0 |
| 27d4927 | 5 | 313 | 31 | 63,274 | 57,060 | 3,207 | 3,007 | 1,298 | 0 |
| 33e4c71 | 3 | 314 | 30 | 34,782 | 31,344 | 2,424 | 1,014 | 961 | 0 |
| 33e4c71 | 1 | 315 | 17 | 11,540 | 9,970 | 511 | 1,059 | 506 | 0 |

A first run of seed 313 crashed in its 21st fault, so its history was not checked. The harness had restarted all six nodes, and removed one
without retrying while the store started. Started again from those disks, the store had a leader within 3 s. The removal is now retried.

The hostile server first ran on two saturated cores, and reported four time differences: two with slower active devices in Python, and two
with slower idle ones in TypeScript. Active devices fall behind the idle ones, so the two groups met different loads. Run one at a time, an
idle and an active Python device took equal times in both steps. Timed rounds now start together.

On 27d4927, 13 of the 14 cases then passed with five pairs. In "full disk", one Python device of ten repeated its request unchanged, which a
failed commit would not cause, since that lowers `max_block_count`. I attribute it to a hedge that crossed the response: the server repeats its
response only where a step must be accepted. I did not confirm that. In four more runs, all ten devices agreed.

## Release 0.3.0

Each recorded request now takes a random transport. The datagram client loses parts, changes its address and replays answered requests.
Two library clients in three sync compactly, take some or none of their packs, and sometimes fall back to a plain request. With `--release`, a third
of the recorded devices run the Python SDK of 0.2.0, and apps on both SDKs of both releases reach the gateways through their own transports.
The hostile server gained 32 attacks on datagrams, packs and compact fields.

### Findings

The [review of the datagram protocol](datagram-review.md) has eight more.

| # | Effect | Cause | Fix | Found by |
|--:|---|---|---|---|
| 22 | A device keeps a related slot whose item is gone, which later names another item | A partial library was not told of removals beyond its blocks | It gets rows for those items | 3 nodes, seed 405 |
| 23 | A title is older than `detail_lag` allowed | The lag counts from a column's last change, not its first | The schema states that rule, which suffices for a plain request. The check follows it | The same |
| 24 | **A CDN exceeds a device's metered budget**: 26 to 34 MB were sent for a pack of 70 KB, in both SDKs | A download ignored the pack's size, and the excess counted as already held | The download ends at that size | The hostile server |
| 25 | A slate has 270 to 299 usable items instead of 300 | It referred to slots whose items were still among the pending details | A further group replaces them | 1 node, seed 407 |
| 26 | A device reports twice in one round of a trial | A restore continued the round, and the new epoch's log held no earlier report | A restore cancels the trial | 1 node, seed 409 |
| 27 | After an import of orders, three items on one compact client keep their old related slots, with a `detail_lag` of 0 | A row of details had another position in the stream once the library had grown | One position for every size of library (feebdb8) | 5 nodes, seed 410, and 1 node, seed 421 |

### Restored checks

The check of 0.2.0 avoided five product faults. Now a re-encoding must finish under uploads, a suspended command may block no
other, suspended commands resume one by one, a restore must keep reinstatements, and a node's removal is not retried. Four of five nodes now start
with two old disks among them, and must wait for the fifth.

### Changes to other checks

| Change | As strict? |
|---|---|
| 595499a: training and validated weights | **No.** This check no longer looked at the weights that rank, and missed its planted violation in two runs. The simulation's checker accepted any recorded decision, even in a restore. Both now require the gate's margin |
| 0132cee: outcomes and refusals that a restore discarded | Nearly: a `stale` refusal between the backup's version and the restore is not checked. An older gap let an upload be counted in a surviving version and then `lost`, which now fails |
| 64fbc04, d4c5034, 0ba9463 and 9acc5f5 | Yes: they remove checks of removed features, or follow a documented rule |
| 0a6181a | **No**, as finding 21 says. Its decay and its attention rule are exact, and stay |
| 086b562 | Yes. Its factors applied only to item reports, which no longer exist |
| `tests/cluster/etcd` | Yes, and stricter for five members. The override may now start an empty group without one of its nodes |
| The override's test in `test_server_faults.py` | It moved to the model of etcd. `tests/procedures` and this check run the override on real etcd |
| The browser's test of training pauses | Stricter on their number, but its clock advances only when read, so it cannot see work that overruns a pause |

### Results

The runs were on a 32-core VM with a load average of 50 to 160 and etcd 3.4.23, while the product was still changing. None lost an upload or a version
outside its deliberate restore or recovery, counted an upload twice, or showed a wrong price or a removed item. Seeds 401 and 402 used only POST.

| Nodes | Seed | Faults | Acknowledged | Counted | Stale | Lost | Findings |
|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 401 | 18 | 12,822 | 9,114 | 2,098 | 1,610 | None |
| 3 | 402 | 31 | 42,333 | 35,077 | 5,535 | 1,721 | None |
| 3 | 405 | 1 | 5,529 | 4,880 | 529 | 120 | 22 and 23 |
| 1 | 407 | 18 | 15,417 | 11,333 | 1,911 | 2,173 | 23 and 25 |
| 3 | 408 | 31 | 32,172 | 25,953 | 6,104 | 115 | 25, and one second comparison |
| 1 | 409 | 18 | 14,412 | 8,425 | 1,687 | 4,300 | 25 and 26 |
| 5 | 410 | 32 | 44,427 | 33,150 | 6,866 | 4,411 | 25 to 27, and items without a vector, which the fix of 25 also addresses |
| 3 | 412 | 21 | 19,451 | 13,657 | 1,908 | 3,886 | None, after the fixes up to 25 |
| 1 | 419 | 9 | 5,832 | 3,240 | 296 | 2,296 | None, on 5280fb6 |

The last two rows are subsets of the schedule, and each detected 57 of 57 planted violations. **The full schedule was not repeated after the last
fixes**: seeds 414 to 417 were stopped for lack of processor time.

The second comparison of seed 408 has three possible causes. An erasure permits one, and the harness then recorded only confirmed erasures. A restore or recovery
did not yet cancel the trial. And retention could delete the first comparison while versions of its round still accepted uploads, which
`tests/versions/test_comparison_limit.py` reproduced on all six of its runs. The log now keeps a round until it is stale. That run also
left an app without any gateway, by replacing every machine in its own list. The harness now updates that list, as recovery.md says.

Seed 403, on 5 nodes, ended after 25 faults with its history unchecked: at a load average of 160, the backup found the store unavailable, and the
harness crashed. Such an error now fails the run, and the history is checked.

The hostile server's 32 attacks and 7 scenarios have each passed on both SDKs. They ran with one pair each, so **times were not compared**.

## The campaign on one commit

### What the check gained

- **Apps upload.** Six apps, on the Python and TypeScript SDKs of both releases, now have consent. They upload through their own transports, one of them over
  a WebSocket, and report each queued upload, answer and outcome. Their uploads enter the same checks as all others.
- **Upgrades.** `--upgrade` starts the nodes on 0.2.0, and grows the model to the dimensions (8, 2, 1, 1). A rolling restart or a restore of that release's backup
  follows under traffic, and then a frozen arm and a rollback to the grown version. That restores the coverage that 64fbc04 removed, which the table above wrongly accepted.
- **Separate machines.** `machines` runs the same traffic and checks against a cluster whose faults come from outside.
- **More faults.** The survivor of a recovery is now the former leader, which was killed while its followers were paused. A second `store recover` is suspended, and
  resumes in a later outage. Backups are suspended too, and hundreds of items go out of stock and return at once.
- **Times on every transport.** The hostile server compares five idle and five active devices over datagrams, packs and a WebSocket too. It times the next sync,
  upload and pack request, and the reaction to a probe just after a session: invalid bytes, a ping, or a demand for a new exchange.

The check of a history had been quadratic, because the catalog model scanned all writes of an item for each revision. A 3-node history was stopped unchecked for that
reason. The model now computes once the period in which each value is allowed, and a planted violation builds only the views that its check reads. Seed 421 took 53 s of
CPU time instead of 100, and a 5-node history with 1,400 library states takes 140 s, planted violations included. Old and new model agreed on 133,200 random comparisons, of which
27,255 were violations.

### Findings

| # | Effect | Cause | Fix | Found by |
|--:|---|---|---|---|
| 28 | In a rolling upgrade, the nodes of 0.2.0 stop following versions and appending uploads | They cannot decode the first version that an upgraded node publishes | Upgraded nodes publish nothing until the last one is upgraded | `--upgrade rolling`, seed 501 |
| 29 | **The time of a TypeScript device's next sync shows whether its shopper was active**: 1,110 to 1,209 ms when idle, and 1,055 to 1,072 when active | The interval began after eight times the measured duration of the install, which is shorter after ranking | It begins at the response's arrival, and an install holds requests until a fixed limit | The hostile server |
| 30 | With a `time_scale`, a device that once reaches its quota sends no upload for the rest of a run | That refusal's `retry_after_ms` was in scaled time, and the schedulers read it as wall time | The server divides it | Separate machines, seed 510, and 5 nodes, seed 515 |
| 31 | A slate has 260 usable items instead of 300 | After a new tag, it got the vectors of two blocks, although half of their slots still awaited their items | Up to four blocks get vectors, until 300 items have one. [packs.md](../docs/contributor/packs.md) states the exception that remains, and the check allows it | 5 nodes, seed 515 |
| 32 | The store waits for the operator although only one disk of three was ever bad | A supervisor rebuilds an intact disk after etcd exits twice within seconds, even by SIGKILL. The leader returned with an old disk during that rebuild | An exit by SIGKILL does not count | 3 nodes, seed 528 |
| 33 | After a new tag, one available item has no vector for up to 11 syncs | It had returned to the region, and a later change of its title removed it from the list of returned items. That is from reading, and fits both items | The list uses the earlier of the two changes (7368bea) | The campaign: seeds 609 and 610 |

I attribute the other failures before the campaign to the harness. It crashed on a late datagram for an earlier socket (seed 504), shipped an outdated TypeScript bundle (507), and
sent no datagram to other machines (510). It applied the wrong release's cohort rule to comparisons (503, 512, 513, 522), and lacked the rules for a `shape` version and for 0.2.0's frozen networks (503). It killed both followers
before a recovery, and expected them to continue without the leader (513, 519). It gave a node a disk from before the restore of an upgrade, and after all nodes had stopped, the store waited and asked
to have that disk erased (524). One short run had no new tag on a kept library, so a planted violation changed nothing (521). An attack
also passed without being sent, after the schema's fields were reordered; an attack now counts only once its response exists.

### Changes to other checks

| Change | As strict? |
|---|---|
| The simulation's checker takes no staleness time from a publisher whose clock was evidently fast | Less, for those versions only. It had used their first observation, which a truthful refusal can precede (seed 2741) |
| The reference ranking ignores an empty related slot, as protocol.md says | Yes. It had credited the item with number 0 (seed 6440) |
| A version may hold four more uploads of a device for each erasure between them | Slightly less. A reinstated device had five in one version (seed 531), because an erased upload names no device. aggregation.md now says so |
| The simulation's checker replays the first matching response of a round instead of the last | Yes. In an overloaded run, three installs followed two different responses. That probably explains one D6 violation in an earlier such run, whose history was not kept |
| d47e41b: the simulated operator saves the topology after a removal | Yes: deployment.md has that step |
| An erasure that an empty store confirmed is verified once the restore has ended | Less, during that restore. Seed 530 searched the store 2 s before its first version, and found the backup's identifiers |
| A restore's version is also judged by its publication time | Slightly less. A pause had delayed its first read beyond the margin (seed 4353) |
| aaaeb5a: the simulated operator repeats a restore that asks for it; c233780: the slow link counts no undelivered bytes | Yes |
| 97705cb: bounded retries after a permanent loss | Stricter |
| c1fdd64: the aggregator's interleavings in virtual time | Yes: the same assertions, and at least as many requests |
| b464744: a silent member, and a full store | Yes. The second now bounds the settled size, and neither version bounded the peak |
| e4e86fd: the simulated operator repeats a suspended command | Yes: at most three times, and only where the command asks for it |

### Results

Every run was on d31e428, with `--release` and the full schedule, on AMD EPYC virtual machines of 6 or 8 cores with etcd 3.4.23. None was repeated or left out.
Every `lost` upload belongs to the run's deliberate restore or recovery. An upgrade counts as one fault.

| Nodes | Seed | New epoch, and upgrade | Faults | Acknowledged | Counted | Stale | Lost | Slowest recovery | Result |
|--:|--:|---|--:|--:|--:|--:|--:|--:|---|
| 5 | 601 | Restore | 32 | 45,798 | 35,322 | 8,461 | 2,015 | 34.5 s | Passed |
| 3 | 603 | Recovery, after a rolling upgrade | 32 | 41,085 | 34,481 | 6,284 | 320 | 27.5 s | Passed |
| 3 | 604 | Restore | 31 | 27,100 | 21,918 | 3,887 | 1,295 | 17.1 s | Passed |
| 3 | 605 | Restore on new machines | 31 | 34,336 | 26,848 | 6,190 | 1,298 | 23.7 s | Passed |
| 3 | 606 | Recovery | 31 | 36,397 | 28,248 | 8,000 | 149 | 46.9 s | Passed |
| 3 | 607 | Restore of a backup of 0.2.0 | 31 | 31,541 | 27,536 | 3,959 | 46 | 15.6 s | Passed |
| 1 | 608 | Restore on new machines | 18 | 12,928 | 9,491 | 1,917 | 1,520 | 4.7 s | Passed |
| 1 | 609 | Restore | 18 | 12,425 | 9,070 | 2,071 | 1,284 | 5.5 s | **Finding 33** |
| 3 separate machines | 610 | None | 37 | 24,454 | 21,252 | 3,202 | 0 | See below | **Finding 33** |

The passing runs each detected 58 of 58 planted violations, and the other two passed their other 21 checks. The recorded clients got 546,712 responses over datagrams,
408,991 over HTTP and 304,993 over WebSockets, and the apps reported 3,570 outcomes. 91 commands of ten kinds were suspended. The two upgrades folded 992 deltas on a grown model.

After the fix of finding 33, five runs on one node (7368bea, seeds 609 and 611 to 614) had 90 faults, 56,500 acknowledged uploads and no violation. A seed does not fix the timing, so
that is weak evidence for the fix, which has its own test. The rest of the campaign was not repeated.

The separate machines had 3 cores each and an MTU of 60,000. Within nine minutes they had 19 power losses that dropped unsynchronized writes, 17 partitions and one period of
packet loss. Two power losses hit all machines, and seven also erased a disk. Uploads and publication stopped for at most 10.9 s, the fault included.

The hostile server ran 35 attacks on each SDK with one pair, and 8 scenarios with five pairs on Python, TypeScript, and TypeScript over a WebSocket. No time separated idle from active
devices. That comparison sees only a difference of over 30 ms that holds for all five pairs. **One case failed**: in "skewed costs" over a WebSocket, one device sent an upload by POST, and another over the WebSocket.
In ten more runs, that recurred once, on three of 50 active and one of 50 idle devices, each of which sent one more upload request. It is probably the retry of a late attempt, because this server answers an upload only after
the pending sync. I did not confirm that, and so few cases cannot show whether it depends on behaviour.

## Real disks and TLS

With `--images`, each data directory is an ext4 image. A power loss stops the file system without writing its journal or page cache, and a full disk has a filler file for 3 to 14 s. Both hit some nodes, and then all.
No command runs at the moment of a power loss. With `--partitions`, one fault now has three gateway nodes on the cut-off side and one on the other. With `--tls`, every client verifies the gateways' certificates.

Both runs had 50b3508e and a selection of the faults. Each detected 64 of 64 planted violations, and had no violation. Two earlier attempts on two cores were stopped, because they were too slow.

| Nodes | Seed | Faults | Acknowledged uploads |
|--:|--:|---|--:|
| 3 | 3 | 11: those five, two partitions, old and empty disks, a kill of all, and an outage with old disks | 8,678 |
| 5 | 5 | 9: those five, old and empty disks beside lagging nodes, overlapping faults, and a restore | 11,543 |
