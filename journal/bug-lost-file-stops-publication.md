# One unreadable file stopped the folds of every shard

**Symptom**, found by a reading of the code during an independent test. With a comparison in an unfolded file that no node could read, no version was published.

**Cause.** The sums came from seals, but the listing of reports read the file, outside the handling of a shard's errors.

**Fix.** Such a shard is left for a later version.

**Cost.** None while every file is readable.

**Test.** `tests/aggregation/test_filing.py`.
