# A restore linked an erased device to its uploads again

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `device erase`, and then `device reinstate` or the end of a short `--days`, a restore of an earlier backup brought the device's identifier back.

**Cause.** One row stood both for the refusal of uploads and for the duty to erase them again, and a restore read only the rows whose refusal was in force.

**Fix.** A restore erases every device that the list has ever held and still stores. Such a row is kept for at least 30 days from the erasure.

**Cost.** A restore also erased the uploads that such a device sent after its reinstatement, until [erasures had bounds](erasure-bounds.md). A full list drops these rows first.

**Test.** `test_restore_repeats_an_erasure_whose_refusal_has_ended` in `tests/access/test_restores.py`.
