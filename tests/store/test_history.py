"""An erasure relies on a compaction to remove the old values from etcd's history."""

import contextlib

import pytest
from aetcd import rpc
from grpc import RpcError

from fixtures.etcd import EtcdCluster
from splitrank.store.etcd_client import DivergedCopyError

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("count_difference", [0, 1])
async def test_compaction_removes_an_overwritten_value_or_raises(tmp_path, monkeypatch, count_difference):
    async def read_corrupt_copy(request, **options):
        response = await read_range(request, **options)
        response.count += count_difference * (request.count_only and request.revision > 0)
        return response

    async with EtcdCluster(tmp_path) as cluster:
        store, old_records = cluster.stores.control, []
        member = store.client.members[0]
        read_range = member.kv.Range
        await store.commit(expected={}, puts={"target": b"identifier"})
        revision = (await read_range(rpc.RangeRequest(key=b"splitrank/target"))).header.revision
        await store.commit(expected={}, puts={"target": b"erased"})
        monkeypatch.setattr(member.kv, "Range", read_corrupt_copy)
        try:
            await store.reclaim_space()
        except DivergedCopyError:  # Only if the corrupt copy answers in time.
            assert count_difference
            return
        with contextlib.suppress(RpcError):
            old_records = (await read_range(rpc.RangeRequest(key=b"splitrank/target", revision=revision))).kvs
        assert not old_records
