# An isolated node turned re-ranking and training on again

- **Found by** an independent model-run test of the cluster's recorded history, behind nginx.
- **Symptom.** A device that had installed `reranking off` re-ranked again whenever the balancer chose a node that was cut off.
- **Cause.** Versions, the catalog and rules have revisions that keep a device from going back. The switches have none.
- **Fix.** In both SDKs, a response whose catalog is over 10 s old can turn a switch off, but not on. A revision would need a new stored format on devices, and an order across restores.
- **Limits.** A device that syncs twice in the partition's first 10 s can still go back, as can apps up to 0.3.0.
  A later model-run test found that the age covers only the catalog: after a hung follower, a gateway served an old switch with a fresh age for under a second, in 3 of 5 rounds.
  That is open, and has no test. The age should cover the oldest of the followed records.
- **Cost.** A switch that was turned on just before an outage of the store reaches the remaining devices after it.
- **Shown by** `test_gateway_that_is_cut_off_turns_switches_off_but_not_on` and `faults.test.ts`.
