# The store never formed behind NAT or a Kubernetes Service

**Found by** a model-run deployment in three network namespaces, in which each host name resolved to another address than the node's source address.

**Cause.** etcd's peer listener requires the source address of a connection to be in the client's certificate, or to be what a name in it resolves to. It logs a
refusal as a warning, and the supervisor keeps only errors.

**Fix.** `--experimental-peer-skip-client-san-verification`, which etcd 3.4 and 3.5 have. A peer still needs a client certificate of the cluster's authority, which only
store nodes get. The check protected nothing, because etcd's client port, the supervisors and the aggregators accept the same certificate from any address.

**Rejected.** Adding source addresses to the certificates: a pod's address changes at each start.

**Test.** `test_member_accepts_a_peer_behind_nat_but_none_without_a_certificate` in `tests/store/test_deployment.py`.
