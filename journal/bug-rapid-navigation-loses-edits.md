# Rapid navigation lost training events and hidden items

An independent model-run test in Chromium suspected it. Three tabs each loaded ten pages that viewed and hid one item. Of 30, the training log kept
3 to 6 events if a page stayed for up to 0.1 s, and 24 with 0.3 s. Pages that closed at once also kept only 22 to 29 hidden items and history events.

| Cause | Fix |
|---|---|
| `endSession` logged its events in a task that waited for the page's first commit, and so never ran | A session that creates no upload is logged at once, before the closing page stores its edit |
| Pages that closed before their first commit filled the eight entries in `localStorage`, and later edits had no copy | `Device.open` waits for its commit if it finds more than three edits |
| An edit without changes took an entry too, and so did one that was only in memory | Neither counts |
| Outside a session, `allowBackgroundUpload` and `close` stored their edit only after earlier tasks, so a product page lost its view | They store it at once |

The first fix alone kept 20 to 30 training events. With the first three, five runs kept 30 of 30 of each.

Cost: After several such pages, one `Device.open` takes a commit longer. A session that ends while its blocker is about to clear, such as during the
first install, creates no upload, and its events wait for the next one.

A session that trains still waits for earlier tasks, because its events must be marked in the log that it trains on. If its page closes during
another commit, it creates no upload, and its events enter only the history.

Tests: `test_pages_that_close_before_any_commit_keep_hidden_items_and_training_events`,
`test_tab_that_closes_during_a_read_keeps_its_changes` and `test_edits_without_changes_leave_room_for_the_edit_of_a_closing_tab`.
