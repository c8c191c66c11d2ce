# The dashboard's rates lagged, and it called a hung node isolated

An independent test of the dashboard found these. `tests/admin/test_dashboard.py` shows each.

| Symptom | Cause | Fix |
|---|---|---|
| For 30 s, the rates contradicted the rest of the page. After `--fraction 0`, nothing said so | They had their own timer, and the setting came only with them | The status has `counter_fraction`, and each new version fetches the rates |
| An arm of 0.04% showed as 0% | One decimal | Six significant digits. Other small shares show as "<1%" |
| The model's trend was below the first screen | The order of the cards | Version, uploads and quality come first, and then the nodes |
| A node with a hung control process showed as `isolated` | Both send no heartbeat and serve slates | The observer also connects to the node's admin port. If that is accepted and not answered, the node is `degraded` |

A gateway node, or a node whose admin port the observer cannot reach, still shows as `isolated` then.
The cost: an open dashboard reads the rates once for each version, at most every 2 s.
