# An outdated gateway turned re-ranking and training on again

- **Found by** an independent model-run test of the cluster's recorded history, behind nginx. A later one found the case of the hung follower.
- **Symptom.** A device that had installed `reranking off` re-ranked again whenever it reached a node that was cut off, or whose follower process had hung.
- **Cause.** Versions, the catalog and rules have revisions that keep a device from going back. The switches had none.
- **First attempt.** A response over 10 s old can turn a switch off, but not on. That left a partition's first 10 s. The age also covered only the catalog,
  and counted from an answer's arrival, so it was fresh just after a hung follower. The rule stays, for gateways and commands of 0.3.0.
- **Fix.** The switches' record has a revision, which each response carries. Both SDKs store the highest, and ignore older switches. The clock and a restore's epoch
  raise the revision above lost ones. It is stored in an entry's name, because 0.3.0 refuses other values than Booleans, and other keys in the polled range.
  The age now covers the version, the settings and the switches too, and a late answer counts from the time at which it was due.
- **Regression**, from a model-run review. If a restored cluster lost its store again, a switch that was set in the empty cluster had too low a revision. Commands now use the node's saved epoch.
  A command may lack `secrets/epoch`, so a gateway also [never lowers its revision](bug-empty-store-resets-settings.md).
- **Open: a wrong clock can outlive a restore**, a lead of an independent model-run test. A switch that was set ten years ahead, and then lost, outranks all switches after a restore to a low version, so
  devices ignore those. Each version by which the restore raises the epoch outweighs 12 days, so a floor that is 100,000 higher avoids it. Commands use the majority's time, so most clocks must be wrong.
  `test_restore_outranks_a_lost_switch_that_was_set_under_a_clock_ten_years_ahead` is an expected failure.
- **Failed attempt at that.** A command in a store with versions only added 1 to the revision. An independent model-run review set a switch while a node ran without its data volume. Once the volume
  was back, devices ignored every later switch. That needs no wrong clock, so the change was undone; `test_switch_after_a_volume_returns_outranks_one_that_was_set_without_it` guards it.
- **Failed attempt on the device.** A Python prototype accepted a lower revision from a response that was at most 10 s old, and that the store had confirmed over 30 s after the device's previous one.
  It followed the switch after the restore. A real gateway with an erased store did not mislead it, because that one's age kept growing. But once the device's clock was set forward between two syncs,
  a response with older switches and an age of 3 s turned training on again. That needs one wrong clock, where the bug needs most of a cluster's and a restore, so the prototype was discarded.
  The monotonic clock would close that case, but not another, which was not run: a node that [runs alone on an old disk](bug-old-quorum-after-growth.md) also reports a fresh age with a lower revision.
  Telling it from a restored cluster needs the epoch, which responses lack, or a stored version for each revision in both SDKs.
- **Later.** [Epochs now follow the clock](epochs-from-the-clock.md), which closes the open case.
- **Limits.** Apps up to 0.3.0 can still go back. Older switches that arrive with new rules can turn a switch off until the next sync, because the cause may be a new arm.
- **Cost.** 7 to 10 bytes in each response. A switch that was turned on just before an outage of the store reaches the remaining devices after it.
- **Shown by** `test_device_never_returns_to_older_switches`, `faults.test.ts`, `test_reported_age_covers_the_version_the_settings_and_the_switches`,
  `test_late_answer_is_no_recent_confirmation` and `test_surviving_gateway_keeps_its_settings_and_switches_until_the_restore`.
