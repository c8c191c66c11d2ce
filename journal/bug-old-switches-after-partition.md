# A gateway served old switches and versions just after a partition

- **Found by** [a review of the gateways](leads-gateway.md).
- **Symptom.** For up to 1.6 s after a partition healed, a node answered with the switches, campaigns and version from before it. A device could get a kill switch from one node, and lose it at this one.
- **Cause.** A read of the catalog's head renewed the lease, and the other followers read the store up to a second later.
- **Fix.** A read that ends a time of refusals renews the lease only once those followers have read too. Syncs wait meanwhile, as for any renewal.
- **Rejected.** Making every renewal depend on those followers: they have no votes for an outage, so each election would stop the feed.
- **Cost.** The node's first answers after an isolation come up to 2 s later. A node that reaches only its peers waits those 2 s once, and then follows the rule of 10 s for stalled followers.
- **Shown by** `tests/gateway/test_state_after_isolation.py`.
