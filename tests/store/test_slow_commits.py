"""A slow commit has an unknown outcome only after an election or a timeout."""

import asyncio

import pytest

from fixtures.etcd import EtcdCluster
from splitrank.membership.connections import open_stores

pytestmark = pytest.mark.slow


async def test_slow_first_commit_is_not_reported_as_a_leader_change(tmp_path, monkeypatch):
    async with (
        EtcdCluster(tmp_path, node_count=1) as cluster,
        await open_stores(cluster.configs[0]) as stores,
    ):
        # As in `wait_for_space`, a status request selects the member, so no read precedes the commit.
        member, status = await stores.control.client.call_any_member(lambda each: each.get_status())
        send_transaction, status_requests = member.kv.Txn, asyncio.Queue()

        async def get_status():
            status_requests.put_nowait(None)
            return status

        async def send_after_two_status_requests(request, **options):
            for _ in range(2):
                await status_requests.get()
            return await send_transaction(request, **options)

        monkeypatch.setattr(member, "get_status", get_status)
        monkeypatch.setattr(member.kv, "Txn", send_after_two_status_requests)
        assert await stores.control.commit(expected={}, puts={"key": b"value"})
        assert await stores.control.get_value("key") == b"value"
