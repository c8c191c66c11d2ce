# The first nodes to answer after a power loss got every device's next sync

- **Found by** a run with 3,000,000 devices on 18 separate machines, with release 0.5.0.
- **Symptom.** The store nodes answered 12 s after the power returned, and the gateway nodes after 27 s. From 78 to 108 s, 7,000 syncs a second saturated the store nodes, while the gateway nodes were a third idle.
  In a surge on two gateway nodes, a store node received 83,000 packets a second, which can cause elections.
- **Cause.** A list named the nodes that were ready when it was sent, but a device uses it a minute later. Four more rules led devices to the wrong nodes:

| Rule | Effect |
|---|---|
| A store node starts with its whole weight, and gives it up in 30 s | It drew devices after the gateway nodes were ready |
| A gateway node's weight rises from a tenth in 30 s | One that was 10 s earlier had four times the share |
| A store node without a share was still ranked | It was in every list of a cluster with under four gateway nodes, and second in its own zone |
| A gateway lists itself, and a device stays with the one that answered | A retry that reached a store node kept the device there for its session |

- **Fix.** `membership/listing.py` decides what the lists name. A store node without a share is in none, and sets `is_draining`, so that released apps leave it too.
  While under half of the gateway nodes' weight is ready, and until 60% is, the lists name all that were ready in the last 60 polls, with their configured weights. Every node then sets `is_draining`, and no weight ramps.
  A node that has not even sent a heartbeat may be gone, so the answering node follows it as the second entry.
- **Cost.** If most gateway nodes are gone for good, the syncs of the next two minutes need an early retry, and the store nodes take a share only after one. A device that was away then finds the store nodes only through the app's own URL.
  That was already so with four or more gateway nodes. A network that reaches only a store node's URL pays the failover at every sync. No format or message changed.
- **Result.** In one more run on separate machines, which also had the retry budget and a faster start, the store nodes answered at most 2 syncs a second after the power loss. Syncs were normal for good after 47 s.
- **Tests.** `tests/membership/test_listing.py`, with whole nodes in virtual time, and `test_nodes_that_return_together_have_their_final_weights_at_once`.

| Option that was not built | Why not |
|---|---|
| Store nodes refuse syncs until gateway nodes are ready | It delays recalls and new installations, and a refusal costs the same packets |
| A response without a list, so that the device keeps its old one | It stays with the node that answered, and a new installation has no list |
| One store node as every list's last entry | Released apps reach it after about half a minute, which is when a power loss's backlog peaks |
| Listing every node that is starting | New nodes of an autoscaling group would get devices before they answer |
| One threshold, at half | The first nodes would get twice their share |

**A wrong guess.** The outage first ended at three quarters. But the loss of a zone can delay the survivors' heartbeats, which starts an outage, and two zones would then not have ended it.

Store nodes still take a share when few gateway nodes are overloaded ([node-weights.md](node-weights.md#store-nodes)). An app that names a store node still tries it third.
