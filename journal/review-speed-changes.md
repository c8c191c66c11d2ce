# A review of the server's speed changes

An independent review read each change of the server since 35e79eca, and tested the likeliest failures. It found no lost data and no wrong answer, and undid no change.

## Finds

- [Gateway lists sent devices to revoked nodes for a minute](bug-lists-name-revoked-nodes.md).
- [A node kept the time of each address's last sync](bug-addresses-outlive-their-priority.md).
- [The last running node left its own lists](bug-survivor-sends-devices-away.md), and the retry budget delays its devices.

## What held

| Change | Test | Result |
|---|---|---|
| Frames of promoted items, adoption of revisions | Two real nodes, with new and returning devices of this release and of 0.5.0 in three regions. In three runs, 551 changes of offers, titles and regions, recalls, removals, kills, compactions and re-encodings | All 881,600 tiles matched the catalog, and no promoted item was missing |
| Steps after a change of a plan | In one process, libraries that skip revisions and compactions, against freshly read ones. 16 seeds, with 787 such steps | Equal availability and cached rows |
| The same | `test_convergence.py` with 30 seeds | Passed |
| Both speed-ups of the repair | 200 repairs and plannings of up to 9,000 items, with the source of 35e79eca and today's | Equal bytes. `test_repair_reads.py` keeps the comparison with the plain reads |
| Revocations in ranges, rolling upgrade | Three store nodes of 0.5.0, upgraded in turn, and one gateway node of each release. 400 revoked devices | Each starting node refused all, and its first answer had the latest recall. All 17 uploads were counted once |
| The kept and preloaded catalog | Every node killed after a recall that the gateway node had missed. Its blob was intact, had a flipped bit or was truncated, or its snapshot had a flipped bit | Its first answer had the recall each time |
| The shared request buffer, resets | Two workers with TLS, and 150 clients on both ports that abandon handshakes, abort pipelined syncs and truncate bodies, for 75 s | All 2,151 truncated syncs were refused. Descriptors did not grow, and memory stopped growing after 50 s |
| Late imports of SciPy | Two threads that import its packages at once, 12 times | No error |

## Only read

- The entry points' reference counts and error paths, which `test_loading.py` also checks.
- The timers' phases, the threads' priorities and the collector's thresholds. A full collection still follows 5,000,000 allocations.
- Uploads over HTTPS without a task. A closed connection cancels nothing, as before.
- The catch-up with a device's later revision, which the last run of two nodes included, and the check of an aggregator's machine.
- The switch of the feature space has no change of its own in the server's source.

## Leads

- The kills dropped no unsynchronized write, so they do not show that a cached blob outlasts a real power loss. Each load verifies it anyway.
- With two or three gateway nodes that are all cut off from the store, a device no longer has a store node in its list. Unless the app names one, it may be served a recalled item, as in any larger cluster. `test_device_finds_a_recall_while_every_gateway_node_is_cut_off_from_the_store` is expected to fail. One store node as each list's last entry would fix both, and was not tried.
- A gateway node's `base_weight` has no bounds, and the lists use it while most gateway nodes are absent. By reading, a wrong one moves devices but stops no worker.
