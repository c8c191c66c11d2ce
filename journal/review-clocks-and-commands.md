# Review of the common time, batched commands and the receipt key's check

A model that had not written 8a895b49, 1e6d510a, 84f0adc4 and 692302fd read them, and ran clusters of real processes on a heavily loaded machine.

## Changed tests

Two had become weaker, and are strict again. The others are as strict as before.

| Test | Change | Verdict |
|---|---|---|
| `test_sale_keeps_its_end_after_a_change_through_a_restarted_node_whose_clock_is_ahead` | 3 restarts instead of 6 | **Weaker**, because each is one attempt at a race. Restored |
| `test_node_with_a_corrupt_receipt_key_serves_no_device_until_it_is_repaired` | The other nodes' states became a subset of `READY` | **Weaker**, because it passed without them. It now counts them |
| `test_gateway_node_beside_one_store_node_starts_no_sale_early` | No wait of 5 s | Stricter |
| The outage, token and erasure tests of `test_wrong_clocks.py`, and the epoch test | Moved, and no longer expected to fail | Same |
| `test_report_has_the_counters_that_a_node_whose_clock_is_ahead_has_folded` | Deleted | Covered: the test that replaces it forces the wrong node to publish |
| `test_erased_devices_cannot_upload_while_one_of_three_clocks_is_ahead` | Deleted | Covered: `test_uploads_of_erased_devices_are_refused_although_one_clock_is_ahead` has the same cause and assertion |
| `test_change_log_names_the_authors_of_the_last_10000_changes` | Replaced | Stricter in its count, 10,000 instead of 300. The API's choice of ring keeps its own test, below |
| `test_requests_displace_no_applied_command_of_another_scope` | Reads 100 entries instead of 10 | Same: the ring still overflows, and the first two entries must match |
| `test_node_uses_the_time_of_most_store_nodes`, `test_node_whose_clock_is_ahead_serves_a_running_campaign_and_the_true_time` | Read the time through `correct_clock` | Same bounds |
| `test_reported_age_covers_the_version_the_settings_and_the_switches` | Its setup no longer settles the clock | Same assertion |
| Six calls of `erase_uploads` in `test_history.py`, `test_upgrade.py`, `test_decision_inputs.py` and `test_erasure.py`, and `filed_logs.py` | `.total()` of a counter | Same values |

## Runs

| Run | Result |
|---|---|
| One store node and a gateway node with right clocks, 200 s of pauses of up to 14 s, kills and restarts | 1,264 syncs within 1 s: no false offset |
| Three store nodes and a gateway node, with those faults. Two clocks step by 30 s to a day | The right nodes stayed within 1 s. The wrong ones were up to 6 s ahead for about a second after a stall, within the tolerance of 10 s |
| 80 clients revoke, reinstate and erase 60 devices through three nodes. One clock is 3 days ahead, and 4 control processes are killed | 175 confirmed requests. Every gateway's answer, upload, erasure count and change log entry fits the history |
| The same with one node of 0.5.0 | 136 confirmed requests, and no violation |
| A start in an outage | Two bugs: [sales](bug-start-in-outage-serves-own-clock.md), and [tokens](bug-isolated-node-misdates-tokens.md). Both are fixed |

## Leads, from reading only

- A first poll counts old heartbeats. A node whose clock resumes from the moment at which it stopped together with two of five nodes is confirmed by theirs. Two right nodes cannot overrule that.
- The offset follows `CLOCK_MONOTONIC`, which stops while a machine is suspended. One that resumes during an outage stays behind, although its wall clock is right.
- With two of five nodes down and one clock ahead, `select_latest_time` starts a revocation's days at that clock.
- `BlobStore.prune_cache` compares the majority's time with the kernel's, so a node with a wrong clock deletes replaced blobs early. [Fixed](bug-wrong-clock-prunes-cache.md).
- A batch of devices is keyed by the credential's name, and runs with its first request's authorization. A name that is revoked and created again could share one. [Fixed](bug-batch-mixes-credentials.md).
