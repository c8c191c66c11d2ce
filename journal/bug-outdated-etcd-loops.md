# A node on etcd 3.4 erased its copy for a group that refused it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During a change to etcd 3.5, the last node on 3.4 was down for 30 s and was removed. At its return it erased its copy, and added and removed a learner every second.
`store status` named no cause.

**Cause.** A group takes the lowest version of its members, and refuses a new member with a lower one. The supervisor did not compare the versions.

**Fix.** If every other voter runs a later series, the node keeps its disk, and `store status` says which etcd to install.

**Cost.** One status request to each member before a rebuild.

**Test.** `test_node_with_an_outdated_etcd_waits_instead_of_joining` in `tests/cluster/etcd/test_availability.py`.
