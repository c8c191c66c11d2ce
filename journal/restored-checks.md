# Checks that had become weaker

A model-run review of release 0.3.0 listed them. A model that changed no product code restored them.

| Check | Now | What it uncovered |
|---|---|---|
| Rows without an `item_id`, and the WebSocket client in "tags and versions" | Checked again | Nothing |
| `store recover` in the simulator | Allowed only after the loss of a majority, or of a machine while another crashes or is down. After the loss of one machine, it may lose no write | [A graceful restart needed it](bug-graceful-restart-needs-override.md) |
| A restore that fails with "already has versions" | Succeeds only if an earlier attempt published its epoch. The operator also imports into an empty store | [An early import](bug-import-before-restore.md) |
| U3 | No exemption during a history that a restore discards | Nothing |
| A title's age, and a short slate | `detail_lag` must end within 36 syncs; in two recorded histories, it lasted at most 12. A short slate has at least half of the first blocks' items. The manual states neither bound | Nothing |
| `rerank_p99_ms` | Wall time, minus the wait for the host's cores | Not measured again |
| The pauses of training in Chromium | Also on the real clock | Nothing |
| nginx, Go, promtool and Kotlin | A failed install fails the tests | Nothing |
| The upgrade's apps | One test draws a comparison | The server refused it |
| Node weights (c35782f) | The narrowing follows from the cap on weights. At least five of six nodes must be below it, and no capped node may be the busiest | Nothing |
| CI's 3 of 100 procedure pairs | Seeded by the contents of the product's Python files | Nothing in three pairs. All 100 were not run again |
| `secrets_loss` in the simulator | Also deletes `secrets/epoch` | In 2 of 72 seeds with a lost cluster (253 and 401), [an early import](bug-import-before-restore.md) reused version numbers, and the restore was refused |

Until the import's bug was fixed, the simulated operator paused imports from a `secrets_loss` until its restore. It no longer does. Seeds 253, 361 and 401
then passed, as did the 37 of the first 200 that lose a cluster.

In seed 361, the store asked for `store recover` after a lost majority and then a `secrets_loss`. The simulated operator had not saved `topology.json` after the
replacements, as the manual requires. It now does, and the rule has no exception for that sequence. The seed failed without that step and passed with it.
`test_saved_files_that_lack_a_removal_start_with_the_override` covers an operator who omits it.

Release 0.3.0 ran the same three procedure pairs on every commit. The sample that follows the source had replaced them, so a regression in one of them would usually
have passed. CI now runs both sets. A run repeats on any checkout of its commit, and `make test-procedures ARGS='-k FIRST-SECOND'` repeats a pair on another.

One gap remains. The load generator (6efbe83, 1b3feac) gives a returning device the whole duration of a recent sync as its round trip, where the SDK
caps each sample and averages them. That changes when it hedges, and not how latency is measured. Its effect on capacity was not measured.

## Second review

Another model, which had written none of them, read the changes to checks, tests and promises from a0b81d4 to 38c145cd.

| Change | Weaker? |
|---|---|
| [Details lag after a write of `regions`](bug-checker-title-after-region-change.md) (2086a69) | Yes, beyond its reason. Narrowed |
| [Retries on a blocked WebSocket](bug-checker-blocked-websocket.md) (802927d) | Yes, beyond its reason. Narrowed |
| Stock-outs and swaps in `test_libraries.py` (cd319de) | Yes. The old assertions required [a bug](bug-unavailable-items-fill-library.md), and `test_plans.py` checks the new limits |
| The gzipped bundle may have 72 KB instead of 70 (648c247) | Yes, as the cost of fixes. The manual states no limit |
| The guarantees need all store nodes to resume after an outage (2f5542c) | Yes. The recovery page already said so, and it is a known issue with an expected failure |
| The README's epsilon is a default, for an installation | In wording. A new installation already had a full budget |
| P2 identifies a pack by its digest (3a5708e), and a killed app reports no install (1e1c87c) | No. The order of packs is still checked, and a killed process installs nothing |
| Stale comparisons have no vote (cc1d591), and the checks in the first table | No, stricter |
| `test_offers.py` compares imported items without their internal fields, and `test_replica.py` times a real wait | Slightly. Both follow changes of the implementation |
| Currencies of other rows, overlapping imports, a failed withdrawal of consent, a reseed under the override, a stopped node of an earlier release | No. Each asserts the new behaviour as exactly |
| React Native's corrupt records file | No. It has its own test |

As in 0.3.0, a write of a detail column within the lag excuses an old value even if it changed nothing, and every import writes all of them.

## Skipped tests

A full run without `../shared/data` skipped 27 tests in `make test`, 4 in `make test-lowest`, and none in the other stages. None lacked a program.

| Skipped in `make test` | Count | Runs in |
|---|---|---|
| `tests/react_native` | 13 | `make test-react-native` |
| `tests/upgrade` | 7 | `make test-upgrade` |
| The upgrade of etcd | 1 | `make test-store` |
| Tests on third-party data, of which `make test-lowest` has the 4 of `test_real_exports` | 6 | No other stage. They need `../shared/data` beside the checkout, and passed with it |

## Runs

| Run | Commit | Result |
|---|---|---|
| Independent check, 3 nodes, seed 701 | be366f5 | Passed: 37,338 acknowledged uploads |
| The same, seed 702, on 3 nodes and on 1 | 941a2ce | Passed: 36,166 and 11,104 acknowledged uploads, 60 of 60 planted violations |
| Hostile server, all 94 cases with one pair | 941a2ce | Passed |
| With five pairs: all 8 scenarios over a WebSocket, and "skewed costs" on the other two clients | 941a2ce | Passed |
| The short independent check in CI, on a busy machine | 836e420 | **Failed**: a fault's steps timed out, and [an old title](bug-checker-title-after-region-change.md) |
| Independent check, 5 nodes, seed 801, with the SDKs of 0.3.0 too, on three cores | 82ffd65 | **Failed**: the steps of its first fault, "suspend publications", timed out. No other violation in 5,190 acknowledged uploads |
| The same on 3 nodes | 82ffd65 | **Failed**: 28 of 30 faults passed, and then the steps of "suspend a re-encoding" timed out. No other violation in 36,592 acknowledged uploads |
| The two remaining faults alone, on 3 nodes | 82ffd65 | Passed: 7,551 acknowledged uploads, 60 of 60 planted violations |
| Hostile server, all 94 cases with one pair, which checks no times | 82ffd65 | Passed |

Both failed runs shared their three cores with seeds, and the second also with the hostile server. No run on five nodes has completed since 0.3.0.

## Third review

A model that changed no product code read the checks that had changed from 82ffd654 to 916f42b0.

| Change | Weaker? | Now |
|---|---|---|
| [The client discards an older revision](bug-checker-older-revision.md) (af6313a8) | No. The protocol requires it, and the exchange is still checked | Its plain requests are really plain |
| [The final read waits 45 s](bug-checker-final-read-before-planning.md) (916f42b0) | Not for new items. It also covered restocks | A restock must be complete at its revision, after every sync |
| `DivergedCopyError` is suppressed in a setup step (7b508530) | No. That compaction was skipped silently before | The case with three voters had never compacted, and now does |
| `test_disk_of_an_earlier_cluster_does_not_replace_a_new_one` has a restore | Yes, it lost the case without one | A second test has that case: the old disk serves nothing, keeps its versions, and rejoins once erased |
| The simulator had no outdated topology after a lost majority | Yes | The operator omits that step with probability 0.5. Only then may the next `secrets_loss` need `store recover` |
| The simulator had no saved files under a day old | Yes | They have probability 0.5 in seeds without imports |

With imports too, new saved files failed seed 158, in which version 1 had two contents. That is [the open bug](bug-import-before-restore.md), which now has an
expected failure on whole nodes, in `tests/simulation/test_virtual_faults.py`. The other 39 seeds that were tried passed.

The check of slates now exempts only a client whose details have lagged since it applied a pack, which is [an open bug](bug-short-slate.md).

These runs had five to seven cores of a virtual machine with a load average of 80 to 350, which lost up to 15% of its time to other guests. The independent check had
seed 801 and the SDKs of 0.3.0 too. In each of its runs, only `recovery` failed, and no planted violation was tried.

| Run | Commit | Result |
|---|---|---|
| Independent check, 5 nodes | 916f42b0 | **Failed** after 7 minutes: [its first fault timed out](bug-checker-operator-in-busy-loop.md). 7,075 acknowledged uploads |
| The same on seven cores | a7ccd8bb | **Failed** in the same way. 6,932 uploads |
| 3 nodes | 2987a67e, with the stricter check of slates | **Failed** in the same fault, after a recovery from a lost majority. 10,447 uploads |
| 5 nodes, beside a whole CI run | 77956950, with that fault's steps as commands | **Failed** in its fourth fault, before the restore began. 13,885 uploads |
| Hostile server, with five pairs and times | 916f42b0 | **93 of 94**; see below |
| Seeds 1 to 200 | c3b373f3, with the changes above | Passed |
| `make test-procedures` with seven workers | 4534b048 | **Two pairs timed out**, and none had passed when it was stopped after 5 minutes. Both passed with two workers |
| Those with a replacement or recovery, with two workers | 63842cfb | 9 passed and none failed, until the run was stopped after 8 minutes |
| Seeds 201 to 304 | 77956950 | Passed |

In "compact changes", the five active TypeScript devices ignored a probe that the idle ones answered. Seeds and two clusters shared the cores then. On one starved core, that
recurred: an active app browsed for 2 s instead of the scenario's 0.8 s, so it ended its session after the probed request had timed out. With every session ending on time, it passed twice,
once beside five busy loops. The delay is the app's own, which the threat model lists.

## Fourth review

Another model that changed no product code read these changes, none of which it had written. It undid none.

| Change | Weaker? |
|---|---|
| Restocks, plain syncs and saved files (a7ccd8bb) | No. Its one new justification of `store recover` applies only to the outdated topology that it adds |
| A full slate while details lag (4534b048), and the exception after a pack (0ec26b27) | Stricter than 916f42b0, which exempted every lag. The exception stays while [its bug](bug-short-slate.md) is open |
| Two restarts wait for a commit (aa12bc43, eb425257) | Slightly. They still fail if the store needs the override, but no longer if a node names it until its peers answer. The product does that |
| FlatList's idle callback (74d963d3) | No. The count and the timeout are the same |
| A switch in an erased store (eba638f5) | No. With the epoch's file, the stored revision must still rise. Without it, the stored revision is still too low, but only a worker that remembers the higher one has a model to serve |
| An upload to an old port is repeated after a 503 (16a4bba4) | Slightly. The protocol allows that answer on a busy node. A port that never acknowledges still fails |

The tests of clusters that were added since 916f42b0 then ran with 10 ms more for each `fsync`, and those of health checks and browsers beside busy loops.
One cause of failures showed. The browser tests shared one device's quota of four uploads a day, and `test_closing_a_tab_stores_the_upload_of_its_session` failed once
repetitions had spent it. In a single run, that takes two uploads that earlier tests have queued. The two tests that await an acknowledgment now have their own devices.

A fifth model checked the changes to the checks since 546aa611, and found none weaker. The exception for a short slate after a pack is now wider than [its bug](bug-short-slate.md).

## Runs for the release

| Run | Commit | Result |
|---|---|---|
| Independent check, 5 nodes, seed 801, with the SDKs of 0.3.0 too, on 12 cores | 546aa611 | **Failed**: [a command printed a traceback](bug-command-prints-closed-loop.md). No other violation in 39,815 acknowledged uploads |
| The same | 842b2aa4 | Passed with 41,624 uploads, and detected 60 of 60 planted violations |
| Hostile server | 68211a58 | 94 of 94 |
| `make test-procedures` | 5e8cfacb | 101 of 101 |
| Seeds 1 to 200, and 201 to 600 | 1359b769, a9a9cb8b | Passed |
| Seven independent histories of clients' requests | 546aa611 | Three **failed**: [a missed key rotation](bug-new-store-node-shares-keys.md), a race in that harness, and a wrong date in its checker together with a recall that a stalled node applied late |
| Three such histories with 30 faults, a recovery, a restore and membership changes | 842b2aa4 | Passed with 17,567 upload attempts and 2,830 installed syncs |
| The scripts that first showed the bugs | 842b2aa4 | 120 of 123. [One](bug-slow-rebuild.md) **failed** on shared cores. Two cannot reach their trigger: a recovery during an upgrade, and a full store |
| Overload, three runs | 842b2aa4 | **Two missed** [the criterion](../docs/results.md#recovery-from-an-overload). The capacity was 437 to 457 syncs a second, and 466 on 546aa611 |
