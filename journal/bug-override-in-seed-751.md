# The store asked for an override in seed 751

- **Found by** the seeded simulation, on 6ceb40f7. The seed has another trace on 546aa611, and passes there.
- **Symptom.** After a recovery and two changes of the nodes, the store asked for `store recover`, although the checker saw no reason for it. A node became leader 0.14 s later, and then lost its quorum. No other violation was reported.
- **Cause.** Not traced, and no fix was tried. It may be the store's decision or the checker's.
- **Test.** `tests/simulation/test_open_seeds.py` is expected to fail. It is not strict, because any change of the schedule moves the race.
