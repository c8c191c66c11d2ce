# Gateway lists sent devices to revoked nodes for a minute

- **Found by** a review of the speed changes, with one store node and two gateway nodes.
- **Symptom.** After `cluster revoke-gateway` of both gateway nodes, every response of the store node named a revoked node first for 62 s, and set `is_draining`, so devices left for it with their tokens. With one of the two revoked, it was gone after 4 s.
- **Cause.** The lists now keep naming silent gateway nodes while most are absent ([bug-store-nodes-take-devices.md](bug-store-nodes-take-devices.md)). A revocation only silenced a node, and its registration lasted 60 s.
- **Fix.** The store node that wrote a node's last heartbeat keeps its credential. Once the heartbeats stop, it verifies that every 1.5 s, and deletes the registration if it is refused.
  This also covers a deleted line of `join-secret`, which a deletion in the command would have missed.
- **Cost.** One task for each heartbeat. If that store node restarts meanwhile, or runs 0.5.0, the registration lasts its 60 s.
- **Test.** `test_revoked_gateway_nodes_leave_the_lists_within_seconds`.
