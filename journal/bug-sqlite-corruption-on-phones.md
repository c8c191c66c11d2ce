# A corrupt SQLite page refilled the budget or stopped syncs

An independent model-run test of the React Native package found it. A replaced file looked like a new installation, and
corruption after the first read never led to a replacement.

Fix: Any corruption replaces the file, which gets a marker and the records in memory. Uploads may then pause for a day.

Test: the scenario that found it passes on real processes. The repository has no regression test for it yet.
