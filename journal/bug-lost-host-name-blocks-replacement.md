# A replacement could not join while a lost machine's name did not resolve

**Found by** an independent model-run test of the operator's tools.

**Symptom.** In a group of four with one machine lost, or of five with two, the new node's etcd was killed every 20 s, and its rebuild began again.

**Cause.** A joining etcd compares the members' URLs, and retries a name that does not resolve for 30 s. The supervisor took 12 s without work or an answer for a hang.

**Fix.** A joining etcd may idle for 60 s first.

**Cost.** One that really hangs then is killed a minute later.

**Test.** `test_joining_etcd_may_idle_while_it_looks_for_a_lost_member` in `tests/cluster/etcd/test_availability.py`.
