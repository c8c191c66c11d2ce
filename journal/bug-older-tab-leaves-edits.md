# A logout in a tab of 0.3.0 left a newer tab's history on the disk

A model-run review found it. A closed newer tab leaves [edits](bug-tabs-overwrite-history.md) in IndexedDB and `localStorage`, each with a whole
history. With the real bundle of 0.3.0, nine readable copies of a hidden item remained after its `reset()`. Its `setConsent(false)` left the training events in them.

Cause: Release 0.3.0 erases only the record `history`, and the edits must survive its saves of that record.

Fix: Beside an older tab, edits are encrypted with SHAKE-128 under a key of 95 bits. The key is stored in the history, as an impression with an
impossible count. Releases 0.2.0 and 0.3.0 keep it when they save, and erase it with the rest. A withdrawal keeps the key, so these edits hold no
training events. Applying one empties the stored log instead, because the edit's tab may have trained on it. Without an older tab, nothing changes.

| Attempt | Result |
|---|---|
| Encrypt from the first commit on | An older tab that overwrote that commit erased the new key, and a test lost its hidden item. That commit's edit is now plain, and a second commit replaces it at once |
| Let `Device.open` resolve before that commit | A model-run review found a plain edit of 4 in 5 first pages that closed within 30 ms. Beside an older tab, it now waits |
| Keep the key in the record `logout` | Rejected on paper. An older tab reads any content there as a logout, and erases it at its next `setToken` |
| Use `historyId` as the key | Rejected on paper. It has 32 bits, and is 0 until the first logout |

Cost, only while an older tab is open: `Device.open` takes one or two commits longer (200 to 420 ms against 80 to 240 ms, on a loaded machine). A newer tab that closes discards the events that wait for training. The key takes one of the 32 counters of
impressions. An older tab that saves without having read any commit since the first newer tab opened erases the key, and so the newer tabs' changes.

A design review proposed deleting this key and the commit's identifier, because both pose as impressions. They stay while apps of 0.3.0 are supported: such a tab keeps only the
history's own fields when it saves, and erases only them at a logout. Without the identifier, it would again overwrite hidden items, and without the key, its logout would leave readable edits.
The code that reads both must stay anyway for what 0.4.0 stored, so the deletion would save about 45 lines.

Tests: `tests/upgrade/test_older_tabs.py` runs the real bundle, and decodes everything that the storage holds.
