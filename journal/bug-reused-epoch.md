# A second recovery or restore reused an epoch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two recoveries from one image of 11 days' age both started epoch 1,000,001, and a lost upload read `counted`.

**Cause.** The jump was capped at 1,000,000. It also counted seconds from the last surviving version, so a newer disk gave a lower epoch.

**Fix.** The jump counts seconds from the epoch's first version, for up to ten years. Each store node also saves the highest epoch in `secrets/epoch`, which
bounds recoveries and restores. A restore whose floor is a guess is raised by the same clock.

**Still open.** Each recovery adds 100,000. If two recoveries and every node's `secrets/epoch` are lost, a third within 28 hours of the second starts below it.
Deriving the epoch from the clock alone would avoid that, but would reuse version numbers under a clock that is behind.

No rule avoids both. The first and the third recovery start from the same image, so their epochs are f(t1) and f(t3) for one function of the clock. The second must pass
f(t1) by a margin, in case its clock is behind. So f must rise by that margin between t1 and t3, however close they are, and 32-bit versions allow about one a second.
A smaller margin would shorten the 28 hours, but turn a refusal into a reused version. A backup and a restore with a higher `--version-floor` end the refusal.

**Cost.** Jumps of 32 million for each year of an epoch, and one read a second on each store node. **Test.** `tests/admin/test_epochs.py`.

**Later.** [Epochs now follow the clock](epochs-from-the-clock.md), which closes the open case.
