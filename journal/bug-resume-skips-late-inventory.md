# A resume skipped its check of files if the survivors answered late

**Symptom**, found by a review of [an earlier fix](bug-resume-ignores-files.md), in virtual time. Both survivors had a damaged copy, and needed 3 s for a read. The command removed the node with the only valid copy.
On real disks, a complete stall of 12 s did not show it, because the survivors' reports then fail too.

**Cause.** A request for an inventory that timed out looked like the answer of 0.5.0, which keeps none.

**Fix.** Only a node that lacks the route is skipped. Any other is asked again, and after 30 s the command refuses.

**Cost.** None with working disks.

**Test.** `tests/simulation/test_resume.py`.
