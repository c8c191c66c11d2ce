"""An erasure relies on a compaction to remove the old values from etcd's history."""

import contextlib

import pytest
from aetcd import rpc
from grpc import RpcError

from fixtures.aggregation import FEATURE_SPACE, create_device_id
from fixtures.etcd import EtcdCluster
from splitrank.store.etcd_client import DivergedCopyError
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.records import SNAPSHOT_PAGE_SIZE
from splitrank.versions.erasure import HeldHistoryError, erase_uploads
from splitrank.versions.releases import publish_initial_version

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


async def test_erasure_fails_while_a_backup_keeps_the_old_values(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.versions.erasure._BACKUP_TIMEOUT_SECONDS", 0)
    async with EtcdCluster(tmp_path, node_count=1) as cluster:
        config, stores = cluster.configs[0], cluster.stores
        await publish_initial_version(config, stores, FEATURE_SPACE)
        async with contextlib.aclosing(stores.control.read_snapshot()) as pages:
            await anext(pages)
            with pytest.raises(HeldHistoryError, match="repeat the erasure"):
                await erase_uploads(config, stores, [create_device_id(1)])
        monkeypatch.setattr("splitrank.versions.erasure._BACKUP_TIMEOUT_SECONDS", 60)
        assert (await erase_uploads(config, stores, [create_device_id(1)])).total() == 0


async def test_snapshot_that_is_not_renewed_fails_once_an_erasure_has_ended_its_hold(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.store.holds._RENEWAL_INTERVAL_SECONDS", 600)
    monkeypatch.setattr("splitrank.store.holds._POLL_INTERVAL_SECONDS", 0)
    async with EtcdCluster(tmp_path, node_count=1) as cluster:
        config, stores = cluster.configs[0], cluster.stores
        await publish_initial_version(config, stores, FEATURE_SPACE)
        for index in range(SNAPSHOT_PAGE_SIZE):  # So that there is a second page.
            await stores.control.commit(expected={}, puts={f"filler/{index}": b""})
        async with contextlib.aclosing(stores.control.read_snapshot()) as pages:
            await anext(pages)
            assert (await erase_uploads(config, stores, [create_device_id(1)])).total() == 0
            with pytest.raises(StoreUnavailableError, match="compacted"):
                await anext(pages)
