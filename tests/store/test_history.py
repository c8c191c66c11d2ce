"""An erasure relies on a compaction to remove the old values from etcd's history."""

import contextlib

import pytest
from aetcd import rpc
from grpc import RpcError

from fixtures.etcd import EtcdCluster

pytestmark = pytest.mark.slow

_KEEPS_HISTORY = pytest.mark.xfail(
    raises=AssertionError,
    reason="the history is kept if the corrupt copy answers in time",
)


@pytest.mark.parametrize("count_difference", [0, pytest.param(1, marks=_KEEPS_HISTORY)])
async def test_compaction_removes_an_overwritten_value(tmp_path, monkeypatch, count_difference):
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
        await store.reclaim_space()
        with contextlib.suppress(RpcError):
            old_records = (await read_range(rpc.RangeRequest(key=b"splitrank/target", revision=revision))).kvs
        assert not old_records
