# A second resume cut acknowledged uploads

**Symptom**, found by an independent test of the operator's tools. A log group was down until the base version of an unfolded upload had expired. Its resume lost that upload and every later one.

**Cause.** An epoch took a base version below both the parent's epoch and its expiry floor for one of a lost history. After a resume, such rows are valid.

**Fix.** That rule applies only to a log that is in a later epoch and has no record of its ended epochs. Recoveries and restores share the code. See [what a resume keeps](resume-invariants.md).

**Cost.** None.

**Test.** `tests/admin/test_resumed_epochs.py`.
