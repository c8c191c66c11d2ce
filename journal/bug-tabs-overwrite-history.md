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
waited for earlier tasks, so `endSession` now stores an edit of the hidden and ordered items at once. That attempt did not fix
the review's case, which then lost 4 of 30: Chromium drops a closing page's write if it must wait for another transaction.

`endSession` therefore writes an edit of all unsaved changes to `localStorage` too, which waits for nothing. The review's case then lost 0 of 30.

| Risk of that copy | Rule |
|---|---|
| A page that stays open applies its events twice | They count as saved at once, and every load that ends later includes the edit |
| A tab closes between its commit and deleting the copy | The commit stores an empty record under the edit's key, which takes precedence |
| The copy outlasts a reset | An unread copy is a conflict, so each commit of the history loads and deletes it |
| The site deletes only IndexedDB | The key names the database, and another database ignores and deletes it |
| It has training events from before an unread withdrawal | A save drops a log whose `trainingId` is not the account's |

Reading this code showed that a conflict also lost a hidden item that 1,024 unsaved changes had followed. That limit now drops events first.

## Tabs of 0.3.0

Such a tab writes the history unconditionally. With its real bundle, two tabs that saved within 2 ms lost 18 of 36 hidden items. They now lose none:

- A current tab holds the storage's Web Lock twice, and so recognizes an older one.
- Beside one, a commit compares the stored history with the one that it loaded, because the older tab takes no sequence number.
- It also stores its changes as an edit, and a random identifier as an impression of campaign 0, which 0.3.0 keeps. The edit applies only to a
  history without that identifier. Applying it always would undo each `unhideItem` of the older tab.

The edit starts at the history that its tab loaded last, without edits. Including them lost 3 of 36 in a later run, after consecutive overwrites.
So an older tab that misses that one too, such as the commits of two newer tabs, still
overwrites the earlier changes. It reads each commit within milliseconds. Covering any number of them needs every earlier history, including erased ones.

A further attempt, on the merge alone, started the second tab's edit at the first tab's base. That kept both hidden items. But if the older tab had missed only the
second commit, which is the likelier race, it undid that tab's `unhideItem` and counted two impressions as four.

That is no proof that no fix exists. A higher IndexedDB version ends the older tab's writes, because it closes its database. An earlier build did that. It also stops the syncs of every open tab up to 0.5.0,
and a frozen one of those blocks the upgrade, and so every new tab. We chose their availability, and the bug stays open.

Its `reset()` [left those edits on the disk](bug-older-tab-leaves-edits.md).

Cost: One small entry for each save, until a tab opens alone. A hidden page writes five times as many bytes to IndexedDB, still a fixed number.
After a conflict of a hidden page, an event that both tabs recorded identically counts once. The code has about 1.1 KB gzipped, which the bundle
regains by leaving out its dependencies' unused methods.

Tests: `test_typescript_browser.py`, from `test_tabs_that_save_at_once_keep_each_others_hidden_items` to
`test_hidden_tabs_that_save_during_their_own_tasks_store_each_change_once`, and `history-edits.test.ts`.
