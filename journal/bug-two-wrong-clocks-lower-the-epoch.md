# Two wrong clocks of five set the epoch below lost versions

- **Found by** an independent test of the operator's tools.
- **Symptom.** Two of five store nodes were both 30 minutes behind. `store restore` on one of them started its epoch 1,797 s before the Unix time, and below the epoch of an
  earlier restore. Devices discard every version below the one that they hold. With one wrong clock of five or of three, the epoch was right.
- **Cause.** `MajorityClock.record_poll` in `membership/clocks.py` sets `is_settled` once any one other heartbeat agrees with the own clock. `measure_clock_offset` in
  `membership/heartbeats.py` then returns 0 before it has a sample. Every command uses that offset, and so does the epoch of a recovery or resume.
- **Fix.** A clock is [confirmed](majority-time.md) only by most store nodes.
- **Shown by** `test_epoch_exceeds_lost_versions_while_three_of_five_clocks_are_right`.
