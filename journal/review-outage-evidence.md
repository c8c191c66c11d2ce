# Review of the evidence of an outage

An independent review read [the change](outage-evidence.md), and ran it on real processes.

## The argument

| Objection | Result |
|---|---|
| A member's view of the voters can be outdated | Shown, and [fixed](bug-resumed-node-keeps-its-lease.md) |
| The time of a repetition does not show that every gateway was tried | Shown, and [fixed for this release's SDKs](failover-after-isolation.md) |
| A read shows what a member has applied. Of five voters, three can lack a withdrawal that the other two have applied | The argument fails there, on paper. Those three are a majority, and apply it once they have a leader. Until then no gateway can read the store, which the promise excepts |
| A silent member may have applied a withdrawal | The same exception holds while the member is really silent |

## What held

| Run, once each | Result |
|---|---|
| A recorded history of three store nodes and two gateway nodes, with 18 faults, before the two fixes | No wrong answer in 2,212 uploads, 47 withdrawals and 4,291 answered probes. Its TypeScript apps did not start, because the setup lacked their packages |
| Store nodes of 0.5.0 and new gateway nodes | In a partition, 12 devices had the recall within 0.2 s. With every member paused, all nodes answered first attempts |
| A load balancer, three gateway nodes and a killed store node | The first syncs took 2.2 to 4.6 s, and the next ones at most 0.8 s |
| Removals on one starved core | None of 24 probes of four nodes, or of 156 on SQLite, got an old catalog |

Five voters, elections under load and an external etcd were not run on real processes. Joining, lookups, expirations and the kernel cache were only read, apart from the history.

## Changed tests

| Test | Verdict |
|---|---|
| `test_outage_of_the_store_delays_no_sync` | **Weaker**, as the design requires. It lost `killed_nodes` and `silent_store_nodes`, whose replacement accepts a refusal and a wait. `test_failover.py` now requires an answer without backoff |
| `test_gateway_node_follows_the_catalog_and_answers_without_the_store` | Stricter on recalls and revocation. **Weaker** on availability, as the design requires: a gateway node whose only store node is dead now answers lookups with 503 |
| `test_nodes_restart_in_turn_while_the_store_is_down` | **Weaker** with silent store nodes, for the same reason. It waits for the start and a return, and then requires an exact refusal and revision |
| `test_isolated_node_answers_only_a_device_that_found_no_other_gateway`, and the two tests of probes | The same answers, after a wait that the product now demands |
| `test_device_with_the_name_of_its_isolated_pool_gets_a_recall` | Stricter with four devices. **Weaker** with a 6 s backoff and the shortest jitter, which avoid the late repetition. `test_failover.py` covers that case |
| `test_majority_time_needs_over_half_of_the_weight` | Deleted with its function. A property test of the new rule replaces it |
| `test_node_with_an_old_disk_takes_the_snapshot_of_a_running_node`, `assert_never_serves`, the revoked node's snapshots | Stricter |
| `test_file_that_another_user_can_write_is_not_used` | As strict: it adds the other user that its name assumes |
| `test_kernels_load_without_any_writable_directory`, and the virtual etcd's serializable read | Stricter |
| `test_node_without_head_reports_is_no_witness_of_an_outage`, `fixtures/virtual_shop.py`, `test_clocks.py`, `test_worker.py` | Only names and setup changed |
| `test_node_with_a_corrupt_receipt_key_serves_no_device_until_it_is_repaired` | **Slightly weaker** with three nodes: `<=` also passed if the status lacked the other two. Left to the review of the clocks |
| `test_sale_keeps_its_end_after_a_change_through_a_restarted_node_whose_clock_is_ahead` | **Weaker**: 3 tries of its race instead of 6. Left to the review of the clocks |

The wrong answers that it left open have since been fixed: [an old app](bug-silent-gateway-misleads-estimate.md), [old switches](bug-old-switches-after-partition.md) and expirations.
