# A clock that was ahead hid items for good

An independent model-run test of the catalog set a node's clock 40 days ahead for 8 s. Every item with an expiration date stayed
hidden.

**Cause.** A passed date left the index, so maintenance never looked at the item again.

**Fix.** The index keeps passed dates, and maintenance restores the items whose date lies in the future. An item that 0.3.0 hid in
this way returns with its next import or change.

**Test.** `test_items_return_when_a_clock_that_was_ahead_is_corrected`.
