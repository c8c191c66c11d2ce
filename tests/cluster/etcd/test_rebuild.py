"""The rebuild of a member from the leader's snapshot."""

import math
from collections import Counter

import pytest

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.cluster.etcd import process, supervision
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.process import EtcdProcess
from splitrank.cluster.etcd.raft_log import read_raft_log, read_snapshot_index
from splitrank.cluster.etcd.supervision import MemberSupervisor
from splitrank.membership.connections import open_stores

pytestmark = pytest.mark.slow


async def test_silent_learner_is_restarted_once_on_its_snapshot(tmp_path, monkeypatch):
    monkeypatch.setitem(process._TUNING_FLAGS, "snapshot-count", 4)
    monkeypatch.setattr(supervision, "_MAX_LEARNER_RESTART_SECONDS", math.inf)
    start_counts, learner_ids = Counter(), []
    start, add_learner, poll_status = EtcdProcess.start, EtcdGroup.add_learner, MemberSupervisor._poll_status

    async def count_start(self, *arguments):
        start_counts[learner_ids[-1] if self.directory == directories[2] else None] += 1
        await start(self, *arguments)

    async def record_learner(self, name):
        learner_id, peer_urls = await add_learner(self, name)
        if name == cluster.configs[2].name:
            learner_ids.append(learner_id)
        return learner_id, peer_urls

    async def poll_only_after_restart(self):
        """Whether etcd itself is silent depends on the order of two Raft messages."""
        is_silent = self._config.name == cluster.configs[2].name and start_counts[learner_ids[-1]] < 2
        return 0.1 if is_silent else await poll_status(self)

    async def have_snapshots():
        await write_value(cluster, "key")
        return all(map(read_snapshot_index, directories))

    async with EtcdCluster(tmp_path, settings={"store": {"absent_member_timeout_seconds": 3600}}) as cluster:
        directories = [cluster.get_store_directory(index) / "group-0" for index in range(3)]
        await wait_until(have_snapshots)
        await cluster.kill(0, 1, 2)  # After a restart, etcd sends no entry from before its snapshot.
        cluster.erase_disk(2)
        monkeypatch.setattr(EtcdProcess, "start", count_start)
        monkeypatch.setattr(EtcdGroup, "add_learner", record_learner)
        monkeypatch.setattr(MemberSupervisor, "_poll_status", poll_only_after_restart)
        cluster.start(0, 1, 2)
        await cluster.wait_until_healthy()
        assert start_counts[read_raft_log(directories[2]).member_id] == 2
        async with await open_stores(cluster.configs[2]) as stores:
            assert await stores.control.get_local_value("key") == b"acknowledged"
