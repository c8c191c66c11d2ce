# A stall was reported as damage

**Symptom**, found by an independent test of the store. After a stall of 15 s, a node on SQLite advised a restore, although no file had changed.

**Cause.** The scrubber took the timeout of a read for damage.

**Fix.** Verification has no timeout. Only a checksum, a digest, an absent file or an I/O error is damage, and a repair then tries the same copy again.

**Cost.** None.

**Test.** `tests/files/test_scrubbing.py`.
