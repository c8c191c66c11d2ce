# A wrong clock shortened revocations, and dated commands

- **Found by** an independent model-run review of access control.
- **Symptom.** On a machine two hours behind, `device revoke --days 0.05` succeeded and refused nothing. A gateway two hours ahead ignored such a revocation. Commands also judged sales and campaigns by their own clock.
- **Cause.** Only the nodes' services compared their clock with the others'.
- **Fix.** A command measures its offset from most store nodes at its start, and runs on their time. Where clocks disagree without a majority, as with two nodes, a revocation or
  erasure counts from the latest one, because ending late is the safe error. A gateway ends a revocation only once both its own clock and the majority's have passed the end.
- **Cost.** One more read for each command, and 2 s if no other node's heartbeat confirms its clock.
- **Why one clock has no fix.** Suppose a single node revokes for an hour at 10:00, restarts, and reads 12:00. Either it was off for two hours, and must serve the device, or its clock was
  corrected during the boot, and it must refuse. Its disk and clock are identical in both cases. Counting the store's running time instead would answer the first case wrongly, and would revive
  ended revocations after each restore. The same holds for sales and campaigns when two clocks disagree. A revocation without `--days` depends on no clock.
  The monotonic clock could measure the duration within one boot, but the boot is where a clock is usually corrected, so the assumption would remain. It is stated in the guarantees.
- **Shown by** `test_revocation_lasts_its_duration_although_a_clock_is_wrong`, and `test_admin_api_and_syncs_of_a_node_whose_clock_is_ahead_use_the_majority_time`.
