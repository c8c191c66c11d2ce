# A resume never removed a lost node that was in no group

**Symptom**, found by an independent test of the operator's tools. The command failed after 120 s although the store had resumed, and the node stayed an aggregator.

**Cause.** A supervisor removed only members of its own group.

**Fix.** It removes any declared node once each group of that node has a majority, and first those in no group. The command checks that they are silent.

**Cost.** None.

**Test.** `tests/simulation/test_resume.py`.
