# An import applied its file to a state that had later changes

**Found by** the [model-based test](catalog-model-test.md): seeds 1423, 1767, 8557, 9449, 9494 and 9997.

**Symptom.** A variant that the file added inherited from a concurrent change, or the file's selling price ended that change's sale.

**Cause.** The file was applied to the current item, and the later changes were repeated after it. That restores their fields, but not what the file had derived from them.

**Fix.** The file is applied to the item before those changes, which its history has within the last 16. A one-row patch that meets several variants there still applies to the current item, for which the reader made it.

**Cost.** One more replay of the recent changes of such an item. No format changes.

**Open.** An item without versions has no earlier state (seed 2863). Dates that arrive before the comparison restart an ended sale, which the file's selling price then keeps. Comparing every import with the revision
of its registration would fix it, but must keep that revision's blobs from collection for hours. That was not tried.

**Tests.** `test_variant_of_the_file_inherits_nothing_from_a_later_change`, and the expected failure `test_dates_without_a_version_restart_no_sale_that_the_file_ends`.
