# The marker of an interrupted erasure said too little

- **Found by** an independent test of the devices, with a full disk and a kill.
- **Symptom.** TypeScript sent an upload from before a withdrawal, after a new grant. In both SDKs, the shopper after an interrupted logout got no personal slate.
- **Cause.** TypeScript had no marker for a withdrawal. A repeated logout was applied to the token of the new start, which may be the next shopper's.
- **Fix.** A withdrawal has a marker, which other tabs also check before an upload. A logout's marker identifies its token: in Python by the file's name,
  and in TypeScript by a second marker, so that apps' own storages need no change.
- **Cost.** If the next start has another token, TypeScript cannot find that second marker, and one empty file or `localStorage` entry stays.
- **Test.** `test_repeated_logout_applies_to_the_token_that_was_logged_out`, and three tests of `consent-boundaries.test.ts`.
