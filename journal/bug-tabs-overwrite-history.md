# Tabs that saved at once overwrote each other's history

A model-run review of the TypeScript SDK suspected it, and a test in Chromium confirmed it. The history was the one record
that a tab wrote unconditionally. A tab that had not yet read another tab's commit erased its events and hidden items.

Fix: The history's commits have sequence numbers too. After a conflict, a tab loads the stored history, applies its unsaved
changes to it, and retries. These numbers are negative, so tabs of 0.3.0 do not read them, and a closing tab can still
start the history's commit and the upload's in one task.

Cost: One small entry for each save, until a tab opens alone. A tab that has a conflict while it closes cannot retry, and
loses its own unsaved events. A tab of 0.3.0 still writes unconditionally.

Tests: `test_tabs_that_save_at_once_keep_each_others_hidden_items`, `test_concurrent_sessions_store_each_event_once`.
