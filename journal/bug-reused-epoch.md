# A second recovery or restore reused an epoch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two recoveries from one image of 11 days' age both started epoch 1,000,001, and a lost upload read `counted`.

**Cause.** The jump was capped at 1,000,000. It also counted seconds from the last surviving version, so a newer disk gave a lower epoch.

**Fix.** The jump counts seconds from the epoch's first version, for up to ten years. Each store node also saves the highest epoch in `secrets/epoch`, which
bounds recoveries and restores. A restore whose floor is a guess is raised by the same clock.

**Still open.** Each recovery adds 100,000. If two recoveries and every node's `secrets/epoch` are lost, a third within 28 hours of the second starts below it.
Deriving the epoch from the clock alone would avoid that, but would reuse version numbers under a clock that is behind.

**Cost.** Jumps of 32 million for each year of an epoch, and one read a second on each store node. **Test.** `tests/admin/test_epochs.py`.
