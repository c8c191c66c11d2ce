# An interrupted restore cut devices off for good

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A restore was interrupted and repeated with a lower, correct floor. A device held a catalog revision that the cluster never reached.

**Cause.** The catalog's head got the new epoch's revision before the epoch was published, and a running gateway served it.

**Fix.** The head is staged, and written by the commit that publishes the version. Reserving each attempted epoch was rejected, because a repetition
would no longer publish the version after its floor.

**The original script.** `interrupted_restore_strands_devices.py` sends its signal once `status` shows the new epoch's revision. That exposure was the bug, so the
trigger no longer fires, and the script usually fails its setup. It passed once, when its repeatedly suspended restore failed without the signal. A model that wrote
none of the fix ran a copy that suspends the restore once the head is staged, waits 8 s and interrupts it. The device kept revision 1, got version 100,001
from the repetition, and dropped a recalled item. The script is at fault, and the promise holds.

Seed 46 then showed a superseded restore that reported a missing catalog. It now reports that it was fenced.

**Cost.** None measured; the publishing commit also holds the head. **Test.** `test_interrupted_restore_exposes_no_revision_of_its_epoch` in `tests/admin/test_epochs.py`.
