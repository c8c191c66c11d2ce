# Leaving a page just after a session lost its upload

- **Found by** an independent test of the storefront.
- **Symptom.** With consent, a reload within 0.4 s of `endSession` left no upload and no message.
- **Cause.** A visible page trains in slices with a timer between them, and a closing page fires no timer.
- **Fix.** `sleepWhileVisible` also ends on `pagehide` and `visibilitychange`. The training then finishes in one padded pause, as after a plain reload.
- **Limit.** A session that ends while an earlier commit is still running waits for that commit, and a page that closes in that moment runs no callback. This was read in the code, and not reproduced.
- **Cost.** Such a page takes 200 ms longer to close.
- **Test.** `test_upload_survives_a_reload_during_training`.
