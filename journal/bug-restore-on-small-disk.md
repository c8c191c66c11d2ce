# A backup did not fit a disk with under 1 GiB free

**Symptom**, found by an independent test of the operator's tools. The restore of 7.4 MB to a volume of 1 GiB failed after it had begun.

**Cause.** A restore wrote files as records only for an existing etcd.

**Fix.** Refused files become records, and so do the later files of their shards, because a log's files precede its records. If those exceed the quota, the error names both remedies.

**Cost.** Restored uploads now leave 3 GiB free, like any others.

**Test.** `tests/aggregation/test_filing.py`.
