# A version that a recovery had lost "was never published"

**Found by** an independent model-run test of the store, as a lead.

**Symptom.** Until a recovery had started its epoch, an upload on a lost base version got `unknown_version`. The true answer is `expired`, since an
earlier attempt may have been counted.

**Cause.** A refusal commits nothing, so the aggregator did not notice that it was fenced.

**Fix.** Before that refusal, it checks that no recovery or restore is unfinished, and otherwise answers `unavailable`.

**Cost.** One read for each batch that has an unknown base version.

**Test.** `test_lost_base_version_is_not_called_unknown_during_a_recovery` in `tests/admin/test_epochs.py`.
