# The fleet's report assumed the time of a fault

- **Found by** a power loss with 3,000,000 devices on separate machines.
- **Symptom.** `recovery_s` was 0, although syncs were normal only 108 s after the power returned.
- **Cause.** The report counted from second 90, and the fault came at 101. It also took the first ten normal seconds for the end, and a second overload followed them.
- **Fix.** `report` takes `--power-return` and `--loss`, and a run on one host passes the times at which it caused the faults. `recovery_s` now ends after the last 10 s that miss the bound, and `first_normal_s` has the earlier meaning.
  A loss also reports the p99 before it and after the lists have settled. For that, `power-loss` and `zone-loss` measure 130 s instead of 70, and `mobile` measures 150 s and loses a node. The verdict is unchanged.
- **Test.** `test_recovery_counts_from_the_return_of_power_until_the_last_overload`.
