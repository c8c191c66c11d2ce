# After a resume, four members never restarted without one

**Symptom**, found by an independent test of the operator's tools. Long after a resume, three running nodes of four waited for the operator.

**Cause.** Any declaration switched that timeout off, and declarations are permanent.

**Fix.** Only a declared node that is still in the group does.

**Cost.** None.

**Test.** `tests/cluster/etcd/test_resume.py`.
