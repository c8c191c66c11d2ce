# Every node reported model version 0

- **Found by** the dashboard's browser tests, before any release had the bug.
- **Symptom.** The dashboard showed the figures of no node, and `splitrank_gateway_model_version` was 0.
- **Cause.** The follower process came to import the gateway's metrics, through `read_certificates`. That gauge is the minimum over all processes that define it.
- **Fix.** The function has a module of its own.
- **Test.** `test_idle_cluster_shows_its_ranking_weights_and_no_latency`.
