# A feed with versions filled the store

An independent test at the documented limits restated 20,000 prices with rising versions. With a quota of 100 MiB, pass 27 was refused, and so were uploads.

**Cause.** Only the source and the index started a compaction, and a change that alters no item writes only a history.

**Fix.** The histories start one too, and are merged as a stream. It drops the pending upserts of a name that has had no change for 90 days. The same feed now holds 15 to 21% of that quota from pass 10 to pass 30. Of a removed item it keeps only the removal's version after a day. That lasts until an import with a version, because a replay would otherwise add the item again.

**Cost.** The compactions. Each makes a large request that is being prepared start again.

**Test.** `test_feed_that_changes_no_item_has_a_bounded_history` and `test_pending_change_times_out_but_a_removal_does_not` in `tests/catalog/test_change_limits.py`.
