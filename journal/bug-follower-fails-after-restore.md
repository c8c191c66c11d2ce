# A gateway could not follow the catalog after a restore

**Found by** seed 666 of `tests/candidates/test_convergence.py`.

**Symptom.** Adopting the restored head raised `IndexError`, so the gateway kept the catalog from before the restore.

**Cause.** The follower computed each active region's step from its previous view to the new one, although a restore starts another catalog, whose regions are read afresh and whose steps are discarded.
In the lost history the region had a longer plan of its own. The restored catalog had neither that plan nor a record of its retirement, so the step mixed the two plans' arrays.

**Fix.** No step is computed across a change of `catalog_id`.

**Test.** `test_replica_follows_a_restore_that_lacks_the_longer_plan_of_a_region`. It replaced seed 666, whose history changed with the gateway's draws.
