# An erasure without a bound was repeated on later uploads

- **Found by** a review of [the bounds](erasure-bounds.md).
- **Symptom.** An erasure failed after it had listed the device, or was made by 0.4.0. Its refusal expired, the device uploaded again, and a resume erased those uploads.
- **Cause.** Only commands and epochs wrote bounds, so this erasure first got that of the resume.
- **Fix.** Each aggregator compares the list's revisions with its log's bounds when it starts, and after a change, and writes what is missing. Two such comparisons are 10 minutes apart, and a refusal lasts 30 days by default.
- **Cost.** One read every 10 s in each aggregator. After a change of the list, at most one bound in 10 minutes for each aggregator.
- **Limit.** The uploads before that bound are still erased again: those between the end of a refusal under 0.4.0 and the upgrade, or after a failed erasure whose refusal lasted under 10 minutes.
  0.4.0 recorded neither a log position for the erasure nor a time for an upload, so only clocks could tell those uploads from earlier ones.
- **Test.** `tests/admin/test_unbounded_erasures.py`.
