# A restore could start below a lost restore that had raised its floor

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After two restores of one backup on saved files, version numbers were used twice, and devices refused the cluster for good.

**Cause.** A restore raised an outdated floor by a constant, which was also what the manual told the operator to add.

**Fix.** For a backup with an epoch, such a floor also rises by one for each second of that epoch. The manual names the printed version as the base.

**Cost.** None.

**Test.** `test_restore_passes_a_lost_one_that_raised_its_floor` in `tests/admin/test_epochs.py`.
