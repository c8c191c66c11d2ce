# The feed showed the item that the previous page had viewed

An independent model-run test in Chromium found it. A product page without a session called `recordView`, and the feed on the next page had that item
at positions 1 to 4. Another tab and a restart of a Python app had the same effect.

Cause: The view's event was stored, and raised the item's score. The list of items to omit was only in memory.

Fix: Both SDKs store the last 16 of them in the history's record, until a session ends. In TypeScript, that record has no spare words, and open tabs of older
releases reject another length. The list is therefore stored at the start of the mask's seed, of which they use only the end. Their saves drop it.

Cost: 64 bytes in TypeScript. After a kill during a session, its viewed items stay omitted for one more session.

The same test saw that the next page [lacked the items of `setRelatedItems`](bug-related-items-not-stored.md).

Tests: `test_viewed_item_is_left_out_across_a_restart_until_a_session_ends` and `test_item_that_another_page_viewed_is_left_out_until_a_session_ends`.
