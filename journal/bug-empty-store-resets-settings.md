# A change before a restore cancelled the other switch and every campaign

**Found by** an independent model-run check of clients' histories.

**Symptom.** The store was erased while a gateway node kept running. After `training off` and one `campaign set`, that node turned re-ranking on again and dropped a pin, until the restore.

**Cause.** The empty store's records hold only the new entries, and a gateway took each for the whole state.

**Fix.** While the store has no version, a gateway keeps a switch that the record omits. It never lowers the switches' revision. The start of an epoch writes every switch. While the store has no version, the gateway
applies the experiments and campaigns on top of its last ones, by the rule of a restore.

**Regressions.** An independent model-run review mounted the missing volume instead of restoring. The combined settings had a higher revision than the volume's, so every gateway refused
the devices that held them. They now keep the earlier revision. And a gateway kept the empty store's switch, because at first it kept omitted switches even if the store had a version.
A later independent model-run review did the same in a cluster that had never had a campaign. The gateway took the empty store's revision, and kept its campaigns after the volume had returned without
a record. The revision now always stays, and a gateway adopts the record again once the store has a version, even if the record is unchanged or absent.
Without that second adoption, a campaign that was set before the first import would have left gateways with different revisions.

**Rejected.** Deciding only by the absence of a version. A restore writes the settings before its version, so the gateway would have kept the lost entries afterwards.

**Still open.** The same review switched re-ranking off without the volume, and then restarted every node with it. A device kept that switch, because only it still knew the higher revision.
As an attempt, a gateway took no revision from a store without a version. That fixed this case, but a gateway that is cut off could then undo the new switch, and
`test_switch_in_an_erased_store_is_not_older_than_the_lost_ones` failed. A device that obeys the operator's last command is the smaller fault.
`test_returned_volume_outranks_a_switch_that_was_set_without_it` is expected to fail.

**Cost.** Until its first epoch, a cluster's workers make one more read for each change of the settings, and one every 5 s while the store has no version. If both sets together exceed a limit, only the new one applies.

**Test.** `test_surviving_gateway_applies_changes_on_top_of_its_settings` in `tests/admin/test_backup.py`, and `test_switch_in_an_erased_store_is_not_older_than_the_lost_ones` in `tests/admin/test_epochs.py`.

**Later.** [Epochs now follow the clock](epochs-from-the-clock.md), which closes the open case.
