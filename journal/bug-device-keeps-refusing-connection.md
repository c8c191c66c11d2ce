# The SDKs kept a connection to a node that refused them

An independent model-run test of the gateway found it. Behind a load balancer, every retry reached the same node.

Fix: Besides the gateway, which does so from 0.4.0 on, the SDKs close the connection or WebSocket after `retry_elsewhere` and
`unavailable`, and before a request to a URL with a stale catalog. An SDK cannot close the connections of `fetch`.

Test: `test_connection_to_a_node_that_cannot_serve_is_not_reused`.
