# An erasure during a backup succeeded while the identifiers stayed readable

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** `device erase` exited with 0, but etcd returned the device's identifier at an earlier revision, until the first compaction after the backup.
- **Cause.** A backup holds the compaction, and `reclaim_space` then returned as if it had compacted.
- **Fix.** It returns whether it did. The erasure fails otherwise, and says when to repeat it. A restore or recovery, which repeats erasures, does not wait for a killed backup's hold.
- **Rejected.** Compacting regardless, because frequent erasures would then prevent every backup.
- **Cost.** An erasure fails during a backup. The uploads are unlinked and refused nevertheless.
- **Test.** `test_erasure_fails_while_a_backup_keeps_the_old_values` in `tests/store/test_history.py`.

## After an interrupted backup

The holds of a killed backup lasted two minutes. etcd restarts a lease at each election, and a holder of files restarts its own timer with its process. So in one run with frequent faults, 78 erasures failed in 20 minutes.

| Option | Problem |
|---|---|
| A shorter lease | Elections would still restart it, and every backup that stalls for that long would fail, even with no erasure waiting |
| A deadline in the hold | It compares the clocks of two machines |
| Watch the lease's remaining time | An election looks like a renewal |
| A backup rewrites its holds every 2 s, and a blocked erasure deletes those that 15 reads in a row find unchanged (chosen) | A backup that is paused for 15 s while an erasure waits fails, as does one of 0.4.0, which rewrites nothing |

The reads are a second apart, and one that fails ends the attempt. So an outage of the store, in which no hold can be renewed, does not count. Deleting a hold is safe, because its backup then cannot read
the compacted revision or the deleted file, and writes nothing. The first erasure after an interruption succeeds in under 20 s of virtual time, and one during a backup fails about 2 s later than it did.
`tests/admin/test_abandoned_backups.py` has both kinds of hold, and `tests/store/test_history.py` has a real etcd.

## Waiting instead of failing

A backend's erasure still failed whenever a nightly backup ran. It now waits until no backup holds the old values, for at most 10 minutes. A backup at full size took 44 s. Ending the backup instead would let frequent erasures prevent every backup.
The cost is a longer request, behind which the same process's later erasures queue. `test_erasure_waits_for_a_running_backup` in `tests/admin/test_abandoned_backups.py` shows it.

## A stopped node

Its index keeps 32 bits of the device's hash until it starts, and its copy of the log keeps the whole identifier. No command can change a disk that no process serves. Only a key that is not on that disk could make it unreadable,
and a recovery from that one disk must be able to read every upload that is not erased. The disk is the same whether or not an erasure followed its stop, so it can read the erased one too. Waiting for the node would fail every erasure during a machine's loss.
