# A counter described the end of its session, and not its tiles

- **Found by** an independent test of the metrics.
- **Symptom.** After a rollback, the new version's row had the old one's taps. A new experiment, a re-encoding or a grant of consent made a reach of 100% read as 0%.
- **Cause.** A counter named the version and the arms at the session's end. Tiles from before a change were either attributed to those, or dropped.
  The server also gave a re-encoded model the row of its predecessor.
- **Fix.** A counter samples all of the session's tiles, and names only the weights and the arms that applied throughout. A session with a change of consent or shopper
  trains instead. Both follow from syncs and the app's calls, so neither depends on behaviour. A re-encoding starts a row.
- **Rejected.** Naming the sampled tile's version reveals when tiles were drawn, outside the noise. So does ignoring a cache that gave no tile.
  More outcomes ("tapped, under other weights") would keep the first session after a change in the rows of versions, but change the payload and add noise to every rate.
- **Cost.** A device's first session after a change of weights or arms enters no row of a version or of the changed arm. If weights change between most visits,
  those rows have mainly new and frequent shoppers.
- **Leads.** Arms' cells restarted beyond 8,192 a day, although the settings allow 9,537; the limit is now 12,288. `metrics set --fraction` before a restore dropped the backup's
  surfaces; it keeps them. That a rollback discards waiting counters is now documented. A tap on a tile of an earlier session still enters no rate: that session has been reported.
- **Test.** `test_counter_names_only_the_weights_and_arms_of_the_whole_session`, the next test there, their twins in `counters.test.ts`, the third `counters` vector,
  and three tests in `tests/versions/test_counters.py`.
