# Uploads filled a small quota before any file was due

**Symptom**, found by a reading of the code during an independent test. With a quota of 4 MiB, no file was written.

**Cause.** A shard filed only whole files of 8 MiB.

**Fix.** Files are short enough for all shards' unfiled uploads to fit a quarter of the quota, down to 256 KiB.

**Cost.** More files with such a quota.

**Test.** `tests/aggregation/test_filing.py`.
