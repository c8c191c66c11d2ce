# A node fetched files that it had refused for lack of space

**Symptom**, found by an independent test of the store. A node with 1.84 GiB free stored files of uploads, which should leave 3 GiB.

**Cause.** A fetch had a higher priority than the write. Concurrent writes also each counted the same free space.

**Fix.** Uploads have one priority everywhere, and a write counts what the others have yet to write. A missing catalog file may still use the reserve down to 256 MiB, because a recovery from that node needs it. The manual now says so.

**Cost.** Such a node stays incomplete until space is freed.

**Test.** `tests/files/test_reserves.py`.
