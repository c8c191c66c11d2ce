# Behind a load balancer, a store outage delayed syncs for minutes

- **Found by** an independent test with nginx, eight gateway nodes and no running store node.
- **Symptom.** 9 of 24 devices needed over 30 s for a sync, and 3 had none in 120 s. Without the balancer, all had one within 5 s.
- **Cause.** One node had to see five attempts of a sync, and each node counts alone. So the attempts grew with the number of nodes, beyond those that a device makes without backoff.
- **Fix.** The device counts. A refusal behind a balancer has `is_balanced`, the failover then has seven attempts, and any node answers a complete one. The SDKs' syncs need no entry in the table.
- **Gain.** With a third of the nodes isolated, a device gets an old catalog in 0.015% of its syncs, by calculation. It was 0.4% with three nodes.
- **Cost.** In such an outage, each sync has eight attempts. Apps up to 0.5.0 keep the nodes' count.
- **Shown by** `test_isolated_nodes_behind_a_load_balancer_cost_no_backoff`, which replaces a test with three nodes in strict rotation, and `failover.test.ts`.
