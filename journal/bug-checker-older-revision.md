# The independent check's client installed an older revision

**Found by** `python -m benchmarks.independent_check --nodes 5 --seed 801`, with an earlier release's SDKs.

**Symptom.** One library client had three offers that did not match its revision, and its blocks differed from another client's.

**Cause.** The client held revision R, and requested R - 33, the revision minus its `detail_lag`. A lagging gateway correctly answered with R - 4.
The client installed that response, and so kept offers of R under R - 4. The protocol requires a client to discard it, as both SDKs do, also in
their earlier releases. No other install of that run lowered a revision.

**Fix.** `LibraryClient` discards a response below its stored revision. No check changed: the exchange is still recorded, and a response below
the request's revision is still a violation. `packs.md` now repeats the rule beside the subtraction.

**Second fault.** After its first compact request, the client kept `accepts_compact` in the requests that were meant to be plain, so it never
changed from compact to plain responses. Those requests now clear all four compact fields.

**Cost.** None. **Test.** `tests/test_library_client.py`.
