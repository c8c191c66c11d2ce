# A resume could remove the only valid copy of a file

**Symptom**, found by a reading of the code during an independent test. With a file damaged or absent on both survivors, the command declared the third node lost for good.

**Cause.** It checked only etcd's files. Without a quorum, no holder knew the list of files.

**Fix.** Each holder saves the list, and reports it with its verified copies. The command refuses unless the survivors together have each file of the latest list. See [the design](file-evidence.md).

**Cost.** One synchronized write for each change of the list. The command waits until the survivors have verified their files.

**Test.** `tests/simulation/test_resume.py`.
