"""A rebuilt member counts as a copy only once a recovery can start from its disk."""

import asyncio
import threading

import pytest

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.cluster.etcd.process import EtcdProcess

pytestmark = pytest.mark.slow


async def test_promoted_member_is_a_learner_until_its_record_says_otherwise(tmp_path, monkeypatch):
    is_promoted, may_record = threading.Event(), threading.Event()
    save_members = EtcdProcess.save_members

    def save_members_late(process, members, *arguments, **options):
        is_rebuilt_node = process.directory.is_relative_to(cluster.get_store_directory(2))
        if is_rebuilt_node and sum(member.is_voter for member in members) == 3:
            is_promoted.set()
            may_record.wait(120)
        save_members(process, members, *arguments, **options)

    async with EtcdCluster(tmp_path) as cluster:
        await write_value(cluster, "key")
        await cluster.kill(2)
        cluster.erase_disk(2)
        monkeypatch.setattr(EtcdProcess, "save_members", save_members_late)
        try:
            cluster.start(2)
            await wait_until(is_promoted.is_set)
            for _ in range(40):  # The supervisor polls its member's role several times meanwhile.
                assert (await cluster.wait_for_report(2)).state != "follower"
                await asyncio.sleep(0.1)
        finally:
            may_record.set()
        await cluster.wait_until_healthy()
