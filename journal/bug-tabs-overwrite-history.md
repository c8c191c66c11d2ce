# Tabs that saved at once overwrote each other's history

A model-run review of the TypeScript SDK suspected it, and a test in Chromium confirmed it. The history was the one record
that a tab wrote unconditionally. A tab that had not yet read another tab's commit erased its events and hidden items.

Fix: The history's commits have sequence numbers too. After a conflict, a tab loads the stored history, applies its unsaved
changes to it, and retries. These numbers are negative, so tabs of 0.3.0 do not read them, and a closing tab can still
start the history's commit and the upload's in one task.

That left a tab that has a conflict while it closes, because it cannot retry. A hidden or closing page therefore starts another
transaction first, which cannot conflict. It stores an edit under a random key: the history as the tab loaded it, and as it is now.
Every tab merges the stored edits when it loads the history, and a successful commit deletes those that it includes. Writing
unconditionally on `pagehide` was rejected, because it loses the other tab's changes instead.

A model-run review still lost the hidden item in 2 of 30 tabs that closed within 20 ms of another's save. The guess was that their save
waited for earlier tasks, so `endSession` now stores an edit of the hidden and ordered items at once. Events can still be lost that way
(`test_tab_that_closes_during_a_read_keeps_its_changes`). They are not in that edit, because a page that stays open may load it and
then apply them again.

That attempt did not fix the review's case, which then lost 4 of 30. Chromium drops a closing page's write if it must wait for another
transaction (`test_tab_that_closes_during_another_transaction_keeps_its_hidden_item`), so this stays open. Storing the edit in
`localStorage`, whose writes wait for nothing, has not been tried.

Cost: One small entry for each save, until a tab opens alone. A hidden page writes five times as many bytes, still a fixed number.
After a conflict of a hidden page, an event that both tabs recorded identically counts once, and the next session may repeat that
page's tiles. A tab of 0.3.0 still writes unconditionally, and no newer code can prevent that.

Tests: `test_tabs_that_save_at_once_keep_each_others_hidden_items`, `test_concurrent_sessions_store_each_event_once`,
`test_closing_tabs_keep_their_changes_after_an_unread_commit` and `history-edits.test.ts`.
