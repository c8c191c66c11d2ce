# Did a test or a promise become weaker in 0.5.0?

An independent model-run review read every change since 0.4.0 to the existing tests, the fixtures, the simulation, the independent check, the fleet benchmark, CI and the guarantees.

## Strictness that was restored

| Change | What was lost | Now |
|---|---|---|
| `IndexClient.sync` syncs until the library is current | Catalog tests allowed a removal or a price up to 60 syncs, where they had allowed one | After each of those syncs, every listed item must be available and have its final price. A first version also required it to stay in the library, which a later plan need not do |
| The bounds of `test_libraries.py` rose by 500 bytes, and its count of rows went | Compact offers have no row for each item. A sale of 3,000 takes 4,805 bytes, and the other cases under 700 | 4,900 and 1,000 |
| The receipt key's test retries a refused join | A wrong key still fails, but a refusal for one order of the answers would pass | The table of answers has both orders |
| The balancer's test was rewritten | A response of over three datagrams, and an upload over HTTPS | Both are asserted again |
| The bound for a sale of 4,000 items rose from 2,000 to 6,000 bytes | The old bound was for plain syncs. Compact offers take 5,085 | 5,200 |

## Changes that are as strict

| Change | Reason |
|---|---|
| The convergence test dropped seed 27, and later 69 and 666 | Its draws changed, so the numbers meant nothing, and each has a directed test. With the fix of [hidden blocks](bug-hidden-block-keeps-price.md) reverted, seeds 0 to 3, 69 and 666 passed, and both cases of its test in `test_compact.py` failed |
| `VirtualPhone.run_for` never moves its clock back | The fixture broke a monotonic clock's contract after a long suspension |
| The TypeScript fault test's modes use `seed % 80` | The 80 default seeds are unchanged. vitest's timeout of 60 s only ends a hung test |
| The simulation lost its draw of a new deployment | No file tells one any longer. Imports now also race the loss of every machine, which that draw had excluded |
| The independent check bounds the epoch by the time of the loss | It still separates every lost version from every new one, and a lower epoch fails as a lower floor did |
| All its clients are compact, and "no compact offers" is gone | That mutation dropped prices and availabilities together. Each is now dropped alone from the same responses, which is harder to detect |
| "Answered plain sync" replaces "unrequested continuation" | The rule now rejects any answer to a plain request |
| It retries the removal of a node once | Only after an acknowledged upload within the 90 s that every fault gets |
| Check D6 replays the response whose checksum the device installed | That response must still be one that the network delivered intact |
| The interleavings' clock steps by 100 s | It replaces a floor that stepped by 100 |
| `test_fencing.py` has no range for the epoch | It requires exactly one new epoch in the manifests, which the range stood for |
| `test_worker.py` allows vectors without a tag | Compact rows never had one. A wrong tag still fails |
| `test_plans.py` allows no packs | It still counts the kept blocks after one sync |
| The datagram cluster's requests retry | Not after `rate_limited`, which the test of replays is about. `test_datagram_endpoint.py` checks that a flood displaces no sync |
| The tests of pauses, staleness and pending withdrawals are deleted | `test_freshness.py` has their cases |
| The compiled answers | The assertions are unchanged, and the limits that tests patch reach the kernels as arguments |
| A removal by SKU takes only that variant | The tests and their model assert the new result as exactly as the old one, and draw more removals |
| The fleet benchmark | Its verdict has three more conditions, and its default fleet reconnects instead of holding WebSockets |
| CI uses tmpfs | A killed process never tested `fsync`, and the tests of power loss mount ext4. Commits are faster, so races with a slow disk rest on `test_slow_disks.py` |

## Less is tested or promised, on purpose

| Change | Effect |
|---|---|
| [Plain syncs are deleted](one-sync-format.md) | Apps of 0.2.0, and installed Python apps of 0.3.0 and 0.4.0 with their own I/O, cannot sync. The independent check sets `accepts_compact` for the released SDK, so it does not show the latter |
| [Health checks have no priority on port 7400](bug-health-check-shed.md) | They need port 7401, whose test under overload remains |
| [An import is ordered at its registration](bug-clock-skew-overrides-import.md) | It overwrites a change that is confirmed while its process starts |
| [Epochs come from the clock](epochs-from-the-clock.md) | A right clock replaces a right `--version-floor` among the assumptions |
| [A file may lack its last products](bug-truncated-catalog-file.md) if it omits others too | A cut of 2 products passes at 3% of omissions, and one of 13 at 50%. A cut of 32 rows never does. 0.4.0 accepted all of these |
| The sample of procedure pairs is fixed | It has every procedure, but later commits try no other pairs. Only `make test-procedures` does |

## Known issues that became assumptions

| Issue | Verdict |
|---|---|
| A lost machine beside a stopped one; files from before a growth; a missed key rotation; one or two clocks; a device's clock; an untagged receipt | Impossible. Each entry has two histories with equal observations and opposite right answers |
| Gateways, apps and tabs of 0.3.0 | Impossible, because that code cannot change |
| [Attackers in a trial](bug-attack-on-trials.md) | Impossible while honest gains change fewer devices' hits than attackers can forge. Its expected failure is now deleted, as that entry said |
| [`gaussian`](bug-gaussian-hostile-devices.md) | Impossible for that mechanism, which is not the default |
| Prices beyond one response | Impossible, by counting bits |
| [The time of ranking](typescript-side-channels.md) | Impossible while the app shares a processor with the network. The threat model is unchanged |
| [The gate's dependence on the order of steps](bug-late-deltas-workload.md) | **Only hard.** Its entry says that votes could decide those steps. It is a known issue again, and keeps its test |
| [Over 64 changed offers](bug-moved-item-loses-tile.md) | **Only hard.** The proof bounds a response at 10 KB, and the list has 256 bytes. It is a known issue again, with a new test |
| [Over 500 SKUs](device-skus.md) | **Only hard.** The proof is for 4,096 SKUs of an inline item. It is a known issue, with a new test |

## Second review: the store's files, the compiled transport, surfaces and the catalog's rows

Another independent model-run review read the later changes to the existing tests, the fixtures, the checkers, the fleet benchmark and the promises. Of the new test files, it read only a few.

| Restored | What was lost | Now |
|---|---|---|
| `test_gate_limits.py` became a test in `test_gate.py` | It compared the weights only after a round's end. The deleted test, which passes now, compared them before | Both times |
| An unanswered repeat may explain one counted upload if its first receipt is lost | The rule is right: a resume that loses the original saves the repeat, and the upload counts once. No test bounded it | A repeat of a counted upload explains nothing, and two repeats of a lost one explain one count |
| The bound for 2,000 stockouts rose from 1,000 to 1,300 bytes | They take 1,065 with the list of withdrawals | 1,150 |

| As strict | Reason |
|---|---|
| The bounds for sales rose to 5,300 and 5,700 bytes | They take 5,190 and 5,605, with one more bit for each item. Resending the items would take several times that |
| `test_forks.py` lost its expected failure | The known issue was about versions. The new test builds the fork with real publications, and requires the lost write to be absent and version 2 to be absent or the published one. A bare key can still return, which the guarantees allow once two of three disks are bad |
| A fold's lag counts versions | It equals the difference of numbers within an epoch. The checkers compute it in two different ways, and still recompute the weights |
| Checkers and the hostile server use only compact slates | No gateway sends the other form, and no SDK decodes it. The independent check's clients use both protocol levels |
| The generator's promoted items | It sends the SDKs' protocol level, and has one more condition for a right response |
| The datagram endpoint's tests | The three tests of the queue moved to `test_datagram_queue.py`. Holding uploads, portable sockets and the selector were deleted with their tests |
| The catalog's tests for rows | A product without variants stays stored, so they assert that it has no offer. Two expected failures pass, and a model written from the manual checks any order of delivery |
| The convergence test's cases with a busy gateway | They are new, and have the same 30 syncs. Seeds beyond their default two need not hide a block |
| The independent check runs releases and erasures as commands | It still records each published version. It now also searches the segment files for erased devices, and has more faults and a check of freshness |

| Weaker, on purpose | Effect |
|---|---|
| An erasure no longer waits for the aggregators' runs | 32 bits of a hash of the device remain for seconds, or until a stopped node starts. `docs/app/privacy.md` says so, and `test_index.py` checks that they go |
| The bundle's limit rose from 75,000 to 82,000 bytes | It has 80,700 with the surfaces. A limit that follows the size only shows growth |
| The assumption about one response covers stock too | Changes of stock count toward its 3,000 |
| `download_bytes` weights a refill's packet headers like its payload | The figure is 0.05 KiB a minute lower. Packs were already counted so |
| The verdict estimates a gradual refill from a device's later syncs | It is an extrapolation, and somewhat optimistic. See below |

**The fill from the shop's numbering** is a real gain where identifiers follow the catalog's order, and none elsewhere. It was chosen on validation targets, and uses only training views.
With REES46's identifiers [permuted](ranked-product-pages.md#result), pages have 103% of item-kNN instead of 113%, so the goal of 105% is met only with such identifiers. The manual did not mention the fill, and now does.

### The estimate of a refill

No run of the fleet lasts until a gradual refill ends, so five devices of the Python SDK went through a release in virtual time, once for each row. They used the shop and sessions of `benchmarks/download_bytes.py`,
with 200,000 items and 88 blocks, and had up to six orders. The estimate is the verdict's function on their syncs in the first 82 s. Times are minutes of scrolling.

| Server and sessions | Estimate | Actual, by device | Mean |
|---|--:|--:|--:|
| Default, five sessions a day | 13.1 | 12.7 to 16.8 | 14.6 |
| Default, one session a day | 13.9 | 13.5 to 21.2 | 17.9 |
| Four blocks in a sync | 19.2 | 18.8 to 21.0 | 19.6 |
| A nearly full worker, which sends one block | 75 | Over 60 | |
| Overloaded | Unbounded | Over 60 | |
| Overloaded from 90 s after the release | 13.9 | Over 60 | |

So the later syncs are the right basis, and [the pooled rate](connection-cpu.md) of 46 minutes is not. The estimate omits that a session's first sync has less room, and none after a day.
The two daily devices with the most orders missed the bound of 20. Like the earlier rule, it cannot see what happens after its interval. `test_refill_estimate.py` checks that it fails a slow or stopped refill.

## Third review: surges, shared reads, counters and personal slates

A third independent model-run review read each commit after 31e690df that changed an existing test, fixture, checker, load generator or promise. It did not read the new test files.

| Commit | Change | Verdict |
|---|---|---|
| f750b411 | The surge at 90% of the capacity lost its expected failure and its known issue | **Restored.** It passed only because it enabled the retry port, which is off by default. Without the port, the backlog still grows from 12,650 to 13,096 syncs in 90 s. Both cases now run |
| 593d2a8f | The test of a warm feature space compared a device only with a new one | **Restored.** Both get the same cached fragments, so a stale one would pass. It again checks the changed titles, and now prices and removals too |
| f8d5e372 | The test of scopes exempted the product's own list of lookup routes | **Restored.** It names the two read-only POST routes, so a third needs a change of the test |
| f750b411, a231f840 | The generator's retries | As strict. They equal the SDKs' line by line, and pass the same vectors. No pair of capacity runs isolates their effect |
| f750b411 | The overload model drops a delayed sync when it is sent, and one test first records refused probes. An upload has 12 attempts instead of 8 | As strict. A socket filter drops on arrival, only probes now allow refusals, and the bounds are unchanged |
| 64a88070 | The freshness tests' fixture moved, and the node of 0.4.0 also lacks the stream | As strict. No assertion, lease or seed changed |
| 6b56a38b, 773463f5 | Two more expected failures are gone | The price filter passes unchanged. The lost blob needs `--accept-data-loss`, and its tests assert more |
| 8113aa94, 7f2ec739 | A pause follows a successful commit, a catalog is larger, and a growth waits for a removal | As strict. Each makes the test's precondition certain, and no bound changed |
| 08c78605 | The upgrade test no longer publishes before its erasure | Stricter |
| a984a2be, da6af778, c5e18344 | A test waits until a fetch's temporary file is gone | As strict. It requires the same listing, and a leaked file still fails |
| c1533fd4 | A tab commits nothing between two tabs' switches | As strict. The assertions are unchanged, and a tab that reads the other's switch first must report a logout |
| f8da6db8, f177e95f | The gRPC channel's tests use a scripted peer for the limit of streams, and accept any error from a stopping server | As strict. They still require that the request never arrives |
| f7b75329, c5db5bd9, 165f1025, 74c6ddfb, 727035b2 | The independent check has more faults, counters and slates | Stricter, except that it excuses the answers and erasures that a declared loss of data has lost |
| ddae91a0, 82d08d10, a984a2be, 4edafa36, 50034da5 | The simulation tallies counters, and draws zones, distances and outages | Stricter |
| f3415d54 | The hostile server's devices end their sessions together | **Weaker**, although first judged as strict: the wait let an SDK finish deferred work. A [planted leak](fault-runs-0.5.0.md#a-leak-that-the-hostile-server-missed) of 0.5 s was found without it, and missed with it. Replaced |
| 5f42356c | The independent check has files, resumes, partitions and freshness, and runs releases and erasures as commands | Stricter, except that such a command could crash unnoticed, where an exception in the harness had ended the run. A traceback now fails the long form |
| d80eb28e | The quota checks allow for the erasures that a resume repeats | Weaker, and wrong: it excused [a bug](erasure-bounds.md) that reset the quotas of reinstated devices. The bug is fixed, and the exemption is removed |
| d3322015, edcca70e | The second reverts the first and its assertion | **Weaker**, although first judged as unchanged: the reversion was [an accident](retry-port-by-default.md#a-fix-that-had-been-lost). 623a24e0 restored both |

| Weaker, on purpose | Effect |
|---|---|
| The fleet benchmark on one host enables the retry port, and every device knows its URL (f750b411, a231f840) | Its figures are those of a shop that has opened that port and named it in the app. `--no-retry-port` gives the default |
| Three lookup routes accept any credential (f8d5e372) | A credential for metrics can read items and prices, as any device can. The routes store nothing, and the manual and the changelog say so |
| An upgrade test may take 1,200 s instead of 600, and CI runs seven stages at once instead of eleven (4ea0b055) | Each step keeps its own timeout. Tests meet less contention |
| The seeds excuse a once damaged copy after its disk is replaced, until it is seen valid (5d6eb7d0) | The checker was wrong for an old disk. The excuse also covers an empty one, but only for that copy, and the final check has no excuses |
| The bundle's limit rose from 82,000 to 84,500 bytes (f8d5e372, afbdea2f) | It has 83,885 |

## Fourth review: the retry port as a default, and the shorter manual

A fourth independent model-run review read the changes from cb31e444 to a48d258d in the existing tests, the fixtures, the checkers, the load generator and the promises. No test, checker or generator became weaker.

| Commit | Change | Verdict |
|---|---|---|
| 40c7a940, c8feabf9 | The manual lost a third of its text | **Restored** (ecb4cd07, b0c8fd2a). The guarantees and the privacy page kept every promise. Other pages had lost the previews' restriction to public addresses and their limits, the refusal of mixed embeddings, the IPv6 prefixes of limits and tickets, and when `localStorage` is erased |
| 9c335cb5 | The index's model test has a read timeout of 60 s instead of 0.5 | As strict, because an unfinished read still fails it. With the product's timeout removed, `test_retry_whose_original_is_unreadable_is_not_accepted` failed |
| ae2ac868 | The interleavings send uploads until the log has a file | As strict. The limit of 200 answers and every assertion are unchanged |
| 772a05b9, 4d1e06cc | Two known issues have strict expected failures | New tests. The gate's fails at its own assertion |
| 05e092b6 | `test_retry_url.py` replaces a test of the retry URL | As strict. It failed when overdue devices kept using that URL |
| 05e092b6 | The generator and the overload model verify the retry URL | As strict. The generator adds the checks' handshakes, and its new installations no longer use the port. The model's devices have all verified it, and its case without the port remains. No pair of capacity runs isolates the change |
| b75e90a3, 94f1598c, 623a24e0 | The tests of rounds and admission | Stricter. Each keeps its cases, and adds one or an assertion |
| 7b665d92, 96966747, 1c2198b5 | The independent check loses one exemption, narrows another, and fails on a crashed command | Stricter |
| 0c8dadc9 | The hostile server's timed devices do not wait after their last event | Stricter. The form that CI runs keeps its timing |
| f2e99de1 | The independent check sends nothing to the retry port until every node is upgraded | As strict, because upgrade runs never used that port. No run now has it disabled |
| d4a5622e, 1cccba67, 9d0f6ec0 | The native hosts join the independent check and the hostile server | New checks. They ignore a host's uploads after its last session, and Swift's size limit is an expected failure that may pass |
| d5ec83dc, ad0dbd46 | A resume lasts until every shard has appended, and a bound on a duration also bounds the simulator's lag | Stricter |
| 0fdcff8a, ff29afb2, cef522ac | The fleet benchmark has another option and more output | The default load and the verdict are unchanged |
| 7d67d79e | The JVM of the hosts' tests and benchmark has a smaller initial heap, and no optimizing compiler | The tests are as strict. Kotlin's memory and times are not comparable with earlier figures |
| f919eebe, 099b07e9 | A package may import one more, and then may not | Unchanged |

| Weaker, on purpose | Effect |
|---|---|
| The guarantees assume that a compromised gateway node's token keys are retired (170e6758) | [The code is unchanged](startup-snapshots.md), and a test shows what such a node can read until then |
| An erasure ends a backup that is paused for 15 s, or is of 0.4.0 (740b5491) | That backup fails, and writes no file |
| `docs/results.md` omits most figures that were not measured again (dbd2cf6f, 871086fc) | Their missed targets, such as the Python SDK's p99 and Chromium's longest pauses, are only in [the journal](earlier-results.md) |

The review also read the product's changes to erasures, holds, withdrawals, the lease, learners, the retry port and Swift's kernel calls, and their handling of the stores, nodes and apps of 0.4.0. It found no loss or wrong answer, and ran three checks:

- **Erasures against a model.** 300 histories had 30 random uploads, erasures, reinstatements and resumes, from intact and old copies of one or two groups. After each resume, the log had to identify exactly the uploads that no erasure
  had followed. All passed, and each of two planted faults in the choice of a bound failed. The test took two minutes on three cores, and is not in the suite.
- **Accidental reversions.** Of the commits since 0.4.0 that return a file to an earlier content, only edcca70e looks unintended. That search misses the reversion of part of a file.
- **A script that asked 0.4.0 for surfaces** still fails its four checks. Three use the old calls, and pass with a personal slate, `open_surface` and `rank_items`. The fourth hides 300 items, and exactly the first 44 return, as the limit of 256 says.

## Review of the fixes to files, stalled disks, resumes and members' records

An independent model-run review read each change that these commits made to an existing test, fixture, checker or seeded workload. Two had lost a case, and both have it again.

| Commit | Change | Verdict |
|---|---|---|
| 57d00470 | Odd seeds of `test_seeded_faults.py` roll the disk back after the last damage | **Restored.** The restart found that damage, so only even seeds ended with a check of the running scrubber. Odd seeds now do both |
| 5de9b7cd | The test of an eviction and two lost disks gives each record a position, and its expected failure passes | **Restored.** Its passing case had reports without positions, as 0.5.0 sends them, and is now a test of its own |
| c91ae7cf | `FileChecker` excuses a damaged copy only until its disk is replaced, and sees corrupt sectors | Stricter |
| 57d00470 | `FileChecker` requires a rebuilt disk to have no corrupt copy, and two more defects are planted | Stricter. `_has_content` is the earlier comparison |
| c91ae7cf | 30% of the damage to copies is a sector, and a quarter of the disks' faults is a stall | As strict. Every earlier kind remains at the same rate of faults, so each is rarer, and a seed draws other faults than before |
| c91ae7cf | `test_single_node_deletes_garbage_and_reports_a_damaged_copy` expects another warning | As strict. The earlier advice was wrong, and the new text has the number of files |
| c91ae7cf | `test_hung_disk_gets_no_further_reads` patches another module | Unchanged assertions |
| 73c5a30b | `test_backup_with_files_is_restored_and_erased_again` has four more cases | Stricter. The earlier two expect the same 3 and 0 files, and also the filed sequence |
| 73c5a30b | `check_recovery`, `test_command_recovers_a_single_node` and `test_resume_that_coincides_with_a_recovery_or_an_upgrade_starts_an_ordinary_epoch` check more output | Stricter |
| 3810a73d, 0b7ad242 | A tenth of the seeds ends with a partition, and tests import moved modules | Stricter. The partition has its own random source, and follows the earlier checks |

The other changes to tests only add new ones. The product is weaker than 0.5.0 in one case, which [was fixed later](bug-resume-accepts-replaced-batch.md): a resume without a digest could accept a retry again.

## Partial reversions

A search compared every hunk of the 329 commits since 0.4.0 with the exact inverse of each earlier hunk of the same source file. It found 50 pairs of commits, among them edcca70e and its repair.
By their titles and one hunk of each pair, the others are intended: a deferral and its return, or code that a redesign replaced. The search misses a reversion that also edits the same lines.

## The assumption on a compromised gateway node

The guarantees now also say that such a node can issue tokens until the keys are retired. That is no new weakness: in 0.5.0, `maintenance.md` said to rotate the keys "because they can issue tokens", and the keys are unchanged.
