# `store status` succeeded although no node could stop

**Found by** independent model-run tests of the store and of uploads.

**Symptom.** It succeeded with a stalled disk, with a removed member just after its pause, and with two leaders. The documented rolling restart then lost the quorum.

**Cause.** It believed each node's last known role, which etcd keeps reporting while it applies nothing.

**Fix.** A role counts only for 7 s after a write through that member, and only if the one leader lists the member as a voter. The command also commits a write through each member.

**Cost.** One empty Raft entry every 2 s for each member.

**Test.** `tests/cluster/etcd/test_status.py`.

**An existing etcd.** A later independent model-run test of the operator's tools saw the command succeed while that etcd was down, because it asked only supervised members.
It now reads that store too (`test_status_command_fails_while_an_external_etcd_is_down`).
