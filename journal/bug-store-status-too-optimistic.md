# `store status` succeeded although no node could stop

**Found by** independent model-run tests of the store and of uploads.

**Symptom.** It succeeded with a stalled disk, with a removed member just after its pause, and with two leaders. The documented rolling restart then lost the quorum.

**Cause.** It believed each node's last known role, which etcd keeps reporting while it applies nothing.

**Fix.** A role counts only for 7 s after a write through that member, and only if the one leader lists the member as a voter. The command also commits a write through each member.

**Cost.** One empty Raft entry every 2 s for each member.

**Test.** `tests/cluster/etcd/test_status.py`.
