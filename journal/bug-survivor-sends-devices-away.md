# The last running node left its own lists

- **Found by** a review of the speed changes. Of three store nodes and two gateway nodes, all but one store node were paused, and the app named that one.
- **Symptom.** Its lists named only the two lost gateway nodes. Early in the outage, a session's first sync took 4.7 s instead of 0.1. A device that had reached it by any other way than the app's URL would have forgotten it.
- **Cause.** A store node without a share leaves its own lists, and sends a device on. Without a store, it never learns that the gateway nodes are gone.
- **Fix.** A node that is absent from its lists, and has read no heartbeats for 5 s, is their second entry, as after a gateway node that is known to be silent. Those syncs then took 0.3 to 0.5 s.
  A gateway node whose own heartbeats were late also listed itself twice, and no longer does.
- **A wrong guess.** Later sessions waited 72 to 77 s, against 11 to 15 s before the speed changes, and this fix left that at 75 s. Once the survivor's catalog is 30 s old, a device tries it last,
  and after two silent attempts the [retry budget](retry-budget.md) waits. A shorter list would hide current gateways from the devices of an isolated node, so only the SDKs can change this.
  It is open: after [the budget's review](review-retry-budget.md), the sessions waited 85 s. `test_recent_device_reaches_the_third_gateway_within_5_s` is the expected failure for its cause.
- **Cost.** In an outage of the store, the early retries of the devices that a store node has answered go to it.
- **Tests.** `test_store_node_that_cannot_read_the_heartbeats_is_second_in_its_lists` and `test_node_whose_own_heartbeats_are_late_does_not_follow_itself`.
