# A planted violation showed only in some histories

**Found by** CI. "No availability overlays" was not detected in a history with 50 unconfirmed catalog writes of 55.

**Cause.** The harness waits 5 s for the admin API. On a slow disk or busy cores, a change waits longer than that for the catalog's lease, and commits after the
harness has given up. The checker must accept an unconfirmed value at every later revision, so few offers were certain, and a dropped overlay contradicted none.
The recording had waited for 100 rows of overlays, but not for certain ones. It was no regression:

| Unconfirmed writes | 916f42b0 | 546aa611 |
|---|---|---|
| 4 cores | Not run | 28 of 67 |
| 2 cores, the first two minutes | 20 of 28 | 23 of 31 |
| 4 cores, and 20 ms more for each `fsync` | 33 of 35, in the first two minutes | 131 of 136 |

The last run also had CI's many `unavailable` and `expired` uploads, so CI probably had a slow disk. A change took 1.6 s there once the traffic had ended. Without the probes below,
that history hides "no price overlays".

**Fix.** All 60 planted violations were reread for what they need. The others change a record that every history has.

| Planted violations | Depended on | Now |
|---|---|---|
| Four of overlays and regions | A certain change that reached a client as an overlay | After the final reads, `probes.py` changes items that nothing else changes, and syncs a compact and a plain client. That change must be confirmed, which is a new check |
| Lost removal, lost title change | An available item among the first 20 slots | They change one probe item |
| Withheld candidate, second comparison | A round that ends within 180 s. A rollback restarts it, and a re-encoding defers its end. In the slow run, it ended 13 s before the limit | The random operator actions end with the faults. They had continued only while a record was missing |
| No vectors after a new tag | A new tag and vector overlays, possibly in different responses | The recording waits for one response with both |
| Those of one upload or its version | A counted delta that was sent once, after any restore. The recording waited for any counted upload | It waits for that upload |
| Old latest | An early first read of a manifest | It uses a read of an earlier version than that upload's |

No limit, seed or load during the faults has changed. Each import has nine more items. `check_recovery` compares a final sync with the writes that began before it, which are the same writes as before.

**Rejected.** A longer timeout for the random writers would remove the abandoned requests from the workload, and lower its rate.

**Remaining.** Beside other tests, the history proves little about offers, and the first fault's steps took up to 180 of their 270 s. So `.ci/run` runs this test
before the parallel stage. The slow run took over 10 minutes, and would have exceeded pytest's timeout.

**Test.** `test_promises_hold_under_faults_and_every_planted_violation_is_detected`.
