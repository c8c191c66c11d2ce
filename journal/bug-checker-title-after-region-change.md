# The independent check refused an old title that awaited the item's whole row

**Found by** one CI run on a busy machine: a client had the title from before revision 127, at revision 192 with a `detail_lag` of 51.

**Cause.** Revision 142 changed the item's `regions`. That resends the whole item, and the row replaces the earlier one with the title.
The device's position, 141, was still before that row, and a later sync brought the new title. The check allowed an old value only
after a change of the same column.

**Fix.** A new value of `regions` counts as a change of every detail column. Without a `detail_lag`, nothing is allowed, and the lag must still end.

**Failed attempt.** The first fix counted every write of `regions`. About two in five of the workload's repeat the stored value, and resend nothing.

**Test.** `tests/test_library_checks.py` produces the old title with the gateway's code. Five of its cases fail without the fix, and two with the first one.
