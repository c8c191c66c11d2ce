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

Two gaps remain. After `secrets_loss`, the simulator keeps `secrets/epoch`, which a node that starts from its saved files lacks.
The load generator (6efbe83, 1b3feac) gives a returning device the whole duration of a recent sync as its round trip, where the SDK
caps each sample and averages them. That changes when it hedges, and not how latency is measured. Its effect on capacity was not measured.

## Runs

| Run | Commit | Result |
|---|---|---|
| Independent check, 3 nodes, seed 701 | be366f5 | Passed: 37,338 acknowledged uploads |
| The same, seed 702, on 3 nodes and on 1 | 941a2ce | Passed: 36,166 and 11,104 acknowledged uploads, 60 of 60 planted violations |
| Hostile server, all 94 cases with one pair | 941a2ce | Passed |
| With five pairs: all 8 scenarios over a WebSocket, and "skewed costs" on the other two clients | 941a2ce | Passed |
| The short independent check in CI, on a busy machine | 836e420 | **Failed**: a fault's steps timed out, and [an old title](bug-checker-title-after-region-change.md) |

Five nodes, and runs with `--release`, were not repeated.
