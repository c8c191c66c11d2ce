# A frozen tab stopped the installs of every other tab

A model-run review in Chromium found it. The frozen tab still got the message of another tab's commit, and started a transaction
that it never finished.

Fix: A tab ignores these messages between `freeze` and `resume`, and then loads the changes.

A frozen tab of 0.3.0 still starts that transaction, and the next write waits for it, with every later read. Each transaction therefore has a
timeout of 15 s. `Device.open` then rejects with the remedy, and an open device acts as on a full disk, so removals and prices reach the screen.
With the real bundle of 0.3.0 in a frozen tab, opening rejected after 15.4 s, and succeeded once that tab had resumed.

A model-run review found that the timeout doubled events: a commit that can no longer be aborted succeeds later, and the tab applied its unsaved changes to it
again. After a timeout, those changes now become an edit, which repeats no event. Doing that after every failure accumulated 7 MB of edits.
Their campaign impressions still count twice in that case.
The review also found that nothing stored a `reset()` that had rejected meanwhile. A tab now saves its account and history as soon as the storage answers.
A dialog such as `confirm()` in a current tab can block the storage too.

No device opens meanwhile, and that is now an assumption of the guarantees. IndexedDB runs conflicting transactions in order, and no tab can abort another's. The spent budget and the
highest version are only in that database, and the frozen tab's code cannot change.

Failed attempt: Beside an older tab, a write made no change until it had started, and was aborted after 3 s, so that reads could pass. In
Chromium 156 an aborted write still blocks them, also reads that begin after the abort, and also after its connection is closed.

Two designs were rejected without being built:

- Opening in memory after a timeout. That device knows neither the highest version, the hidden items nor the spent budget.
- A new channel name, so that tabs of 0.3.0 get no messages. A visible one would then miss a logout, and show items that another tab has
  hidden. That replaces an error with a wrong answer.

A model-run review of the proofs noted that the argument holds only once the old tab has begun its transaction, which our message causes. Sending only logouts, withdrawals and hidden items
on the old channel would make that rare. We did not build it: tabs of 0.4.0 and 0.5.0 use that channel too, and would miss the other tabs' installs and events. A message that depends on a hidden
item would also make the other tabs' work depend on behaviour. So this is a trade-off, and the bug stays open.

Tests: `test_reset_that_timed_out_is_stored_once_the_storage_answers`,
`test_history_that_is_stored_after_its_timeout_has_each_event_once`, `test_frozen_tab_reads_the_storage_only_after_it_resumes`, `test_opening_ends_while_an_older_tab_holds_a_transaction` and
`test_write_that_succeeds_after_its_timeout_does_not_undo_a_withdrawal`.
