# A corrupt disk counted as rebuilt

**Symptom**, found by an independent test of the store. Two nodes rebuilt corrupt disks in turn, and `store status` succeeded each time. When the third lost its disk, no file had a valid copy.

**Cause.** A holder was complete once the names existed, and kept known damage only in memory.

**Fix.** A holder is complete once its process has written or read each copy. It reads all of them at its start, at a rebuild or crash of etcd, and when one that was valid fails. The seeds' excuse for a once-damaged copy is gone: a node that reports a replaced disk as complete must have no corrupt copy.

**Cost.** After a restart, `store status` succeeds only once the node has read its files.

**Test.** `tests/files/test_scrubbing.py`, `test_replication.py`, and the planted defect `trust_existing_copies`.
