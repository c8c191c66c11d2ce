# Uploads from before a restore or recovery were never deleted

**Found by** independent model-run tests of the operator's tools and of uploads.

**Symptom.** A store that was restored at over 70% of its quota refused uploads for good. A shard without new uploads kept its device identifiers.

**Cause.** Segments were deleted in the commit that raised the head's `deleted_sequence`. A new epoch sets that field to the end of the log without deleting
anything, so the next deletion needed a new batch, which a full store refuses.

**Fix.** An aggregator deletes the segments through the latest version's `expired_log_ends` whenever those rise, after an erasure, and once after its start.
The last also repairs a store that 0.3.0 left full.

**Rejected.** A second field in the head changes a format that running 0.3.0 nodes must read.

**Cost.** One more small commit for each aggregator and version. The uploads of an earlier epoch go with the first version that ages after it, so their
versions can be audited for a shorter time.

**Test.** `tests/aggregation/test_retention.py`.
