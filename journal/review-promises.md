# A review of the promises that became weaker

An independent reading of the manual listed what 0.5.0 promised less than 0.4.0, or no longer stated. A model-run review that wrote none of the code checked each statement against 0.5.1.
*Run* means that the named test or a probe passed in that review. The others were checked by reading.

## Statements that hold, and are back in the manual

| Statement | Evidence | Page |
|---|---|---|
| A device has one comparison in a round | Run: `test_comparison_limit.py` | aggregation |
| A new version causes no extra request | It travels in the sync's response. New vectors do too by default, in `test_compact.py` (run). With a `pack_url`, a re-encoding adds a download | architecture |
| No worker charges a device for a replay | Run: `test_upload_that_is_repeated_and_replayed_at_every_node_counts_once_and_spends_no_limit` | datagrams |
| A large backlog of details comes within 4 syncs | Run: `test_prices_precede_a_backlog_of_images` | protocol |
| The conditions of `/readyz` | Run: `test_readiness.py`. Most were back already | operations |
| A metric without samples fails its bound | Run: `test_bound_fails_without_samples_and_on_infinite_latency`. It was back already | simulation |
| The gate's bound of -0.002, its net vote of 0.09, and a pause's cancellation | `gate.py` | model |
| No re-encoding, pause or restore ends an alert | Run: `test_decision_inputs.py` | model |
| A gateway's `retry_after_ms` is at most 120 s | `deferral.py` | datagrams |
| No node gives up its disk for a fork | `history.py` | store |
| A stop waits up to 15 s for a vanished member's removal | Run: `test_graceful_restart_after_a_lost_machine` | maintenance |
| A worker takes no snapshot that lacks a known withdrawal or revocation | `snapshot_sharing.py` | freshness |
| A corrupt kernel file is recompiled, and a writable one is ignored | Run: `test_cache.py` | kernels |
| A cut in gzip or XML is always detected, as is one inside the stored price | Run: 74 and 80 cuts of two files, and `test_file_changes.py` | catalog files |
| Exports of four other shop systems are refused | Run: `test_skus.py` | catalog files |
| An out-of-stock row with an invalid price keeps the stored one | Run: a probe | catalog files |
| A recall lists `recalled_item_ids` | `recall_changes.py` | catalog |
| An unavailable item keeps its slot, within an eighth of the library and of its first 1,024 slots | `plan_candidates.py` and `plans.py` | catalog |
| A tile outside the library goes when its item becomes unavailable | The list of withdrawals has both kinds of change | reference |
| On a full disk, the library shrinks for models and prices | Run: `test_full_disk_stops_the_fill_but_not_models_and_overlays` | reference |
| `setPaused`; other rows get half of a dwell | `visibility.ts`. The latter was back already | TypeScript SDK |
| `experiment arms` | The command exists | experiments |
| `clip_norm` is 0.25 | `randomizer.py` | randomizers |

## Statements that hold, and stand in a linked module

The update rule and its limits of -64 and 64, the codebook, a stale comparison's vote, the rules of a forked minority and of corrupt copies, the copies of unfolded batches, and the deletion of files.
Each is in the docstring that its page links, and only contributors need it.

## Statements that do not hold

| Statement of 0.4.0 | Today | Verdict |
|---|---|---|
| All new vectors arrive within 18 syncs | At 6 blocks a response, that covers about 28,000 items. A library of 65,280 takes over 40 syncs | A bug. `refill_block_count = 0` keeps the bound |
| TypeScript saves 4 KB of related items, and Python at least about 500 bytes | 3,516 bytes since this release. Python's largest record leaves 282 | A small bug. The manual has today's size |
| Health checks on the device port have their own queue | Only port 7401 is exempt from an overload | A bug for a balancer that can check only the traffic's port |
| A reinstatement ends either refusal | It fails while an erased device's log is unavailable | A loss of availability, with a clear error |
| A retry gets the original receipt | It gets `unavailable` while an earlier upload is unreadable | The same. The device repeats it |
| A worker answers while the store is down | Only after a failover, if it hears too few voters | The price of [fresh recalls](outage-evidence.md) |
| A change after an import's start wins | Only after `Reading FILE` | [Open](bug-import-undoes-change-at-startup.md) |
| A measurably worse model is not served | Attackers can get a slightly worse one served | [Open](bug-attack-on-trials.md) |
| The limits that became assumptions, unique numbers after a recovery, and a revoked node's access | | [Reviewed separately](review-proofs.md) |
| After a surge, new syncs come first; 3 million devices; the download a minute | [Results](../docs/results.md) has the misses | Open |
| Apps of 0.2.0, and older Python apps with their own I/O, can sync | They cannot | [Intended](one-sync-format.md) |

The remaining differences state a fact more exactly, or describe a feature of 0.5.0: repeated writes, the platform, lookups with any credential, the end of a price schedule, the size of TypeScript's library,
retained hashes, counters and personal slates.
