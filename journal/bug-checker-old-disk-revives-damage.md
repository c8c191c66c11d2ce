# The checker forgot a damaged copy that an old disk brought back

**Symptom.** Of the seeds 201 to 600, 239 and 436 reported that no majority had a listed file. Nothing was lost.

**Cause.** In both, a fault damaged a survivor's copy, the image of its disk was taken, and the node repaired the copy. The checker then stopped excusing it.
A declared loss with old disks restored the image, and with it the damage. The node found it again by itself, 1 s after the checker did.

**Fix.** A repaired copy is excused again from its disk's replacement until it is next seen valid. Copies that no fault damaged are judged as before, and all must still be repaired by the end of a run.

That excuse hid [a real bug](bug-rebuilt-disk-keeps-corrupt-files.md), and went with its fix.
