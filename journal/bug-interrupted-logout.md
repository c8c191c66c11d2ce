# A kill or a full disk undid a logout

An independent model-run test of the Python SDK found it. The next shopper inherited the history and the upload queue,
because a logout was three transactions. The copy of a corrupt file kept the history too.

Fix: A marker, which in SQLite is an empty file, stays until all parts are stored, and the next start repeats the
erasure. It costs two more commits. Corrupt files are deleted.

Test: `test_logout.py`, and the seeded `test_interruptions.py`. The latter showed that a first version of the fix lost the logout if
only the marker's commit failed, so every commit now carries an unsaved marker. A start without consent is a withdrawal too.

Seed 420 of that test lost an upload of the next shopper. The history's erasure had failed, so the marker stayed. A later session's upload was stored, and after a kill the
repeated logout deleted it, with its budget spent. No session now trains while a marker remains, and its events wait in the log. Nine other seeds of the first 500 failed because the test's
clock went back after a suspension, which no monotonic clock does.

## TypeScript and React Native

A later independent model-run test found the same in Chromium. A page called `reset()` and navigated while the quota was full, or while training delayed the commit. The next
shopper's page sent the previous one's upload, and with a full quota it also kept the hidden items. The unsaved logout was only in memory.

Fix: `reset()` first writes a marker synchronously, to `localStorage` or as an empty file, and `Device.open` repeats the logout if it finds it. The marker names the history
that it erases, so one that outlives its commit erases nothing of the next shopper's. A withdrawal needs none, because the app passes its consent at each start.

A model-run review showed that a tab which was already open still sent the upload. Such a tab now reads the marker before each request, reports `tokenRefused`, and completes the logout at its `setToken`
(`test_open_tab_completes_a_reset_that_was_not_committed`).

Limits: A page without a usable `localStorage` has no marker. A tab that opens during another's logout repeats it, so the first receives `tokenRefused`. Expo's `File` was type-checked, and ran only as a stand-in in Node.

Tests: `test_next_page_completes_a_reset_that_was_not_committed` and `test_next_start_completes_a_logout_that_a_kill_interrupted`.
