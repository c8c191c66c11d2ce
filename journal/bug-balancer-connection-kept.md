# Devices stayed connected to a node that refused them

- **Found by** an independent model-run test of the gateway.
- **Symptom.** Behind nginx, 5 of 10 devices got no feed, or kept a recalled item.
- **Cause.** The connection stayed open after a refusal, so the balancer never chose another node.
- **Fix.** The gateway closes it after `retry_elsewhere` and `unavailable`, and behind a balancer after every answer while its catalog is over 30 s old.
- **Cost.** A TLS handshake for each such request, also during an outage of the store.
- **Shown by** `test_retry_elsewhere_closes_the_connection` and `test_node_behind_a_balancer_keeps_no_connection_while_its_catalog_is_old`.
