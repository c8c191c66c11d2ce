"""Bulk writers cannot exhaust the quota, and space returns without an operator."""

import asyncio
import contextlib
import itertools
import os
from types import SimpleNamespace

import pytest
from aetcd import rpc

from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.store import quota
from splitrank.store.etcd_maintenance import SpaceMaintainer, _is_defragmentation_due
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.quota import StoreFullError, allow_reserved_space, wait_for_space
from splitrank.store.sqlite import SqliteStore

pytestmark = pytest.mark.slow
QUOTA_BYTES = 16 << 20
CHUNK_BYTES = 1 << 17
SETTINGS = {"store": {"quota_bytes": QUOTA_BYTES}}


@pytest.fixture(params=["sqlite", "etcd"])
async def store(request, tmp_path):
    if request.param == "sqlite":
        async with SqliteStore(tmp_path / "store.sqlite3", QUOTA_BYTES) as store:
            yield store
    else:
        async with EtcdCluster(tmp_path, settings=SETTINGS) as cluster:
            yield cluster.stores.control


async def write_chunk(store, key):
    await wait_for_space(store, CHUNK_BYTES)
    chunk = os.urandom(CHUNK_BYTES)
    assert await store.commit(expected={}, puts={key: chunk})
    return chunk


async def fill_share(store, prefix):
    with pytest.raises(StoreFullError, match=r"store\.quota_bytes"):
        for index in itertools.count():
            await write_chunk(store, f"{prefix}{index:04}")
    return index


async def delete_and_wait_for_shrinking(store):
    async def has_shrunk():
        assert await store.commit(expected={}, puts={"heartbeat": b""})
        return await store.get_file_size_fraction() < 0.5

    assert await store.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range("bulk/")])
    await wait_until(has_shrunk)


async def test_each_class_of_writer_leaves_space_for_the_next(store, monkeypatch):
    monkeypatch.setattr(quota, "SPACE_TIMEOUT_SECONDS", 1.0)
    assert await fill_share(store, "bulk/") * CHUNK_BYTES > 0.6 * QUOTA_BYTES
    with allow_reserved_space():
        assert await fill_share(store, "bulk/removal/") > 0
    assert await store.commit(expected={}, puts={"version": bytes(1 << 19)})
    assert await store.get_file_size_fraction() > 0.8
    await delete_and_wait_for_shrinking(store)


async def test_write_that_can_never_fit_is_refused_without_a_wait(tmp_path, monkeypatch):
    monkeypatch.setattr(quota, "SPACE_TIMEOUT_SECONDS", float("inf"))
    async with SqliteStore(tmp_path / "store.sqlite3", QUOTA_BYTES) as store:
        with pytest.raises(StoreFullError):
            await wait_for_space(store, QUOTA_BYTES)


async def test_overwrites_of_several_quotas_all_succeed(store):
    keys = [f"bulk/{index % 20}" for index in range(3 * QUOTA_BYTES // CHUNK_BYTES)]
    expected_chunks = {key: await write_chunk(store, key) for key in keys}
    assert dict(await store.get_range(*get_prefix_range("bulk/"), 100)) == expected_chunks
    assert await store.get_usage_fraction() < 1


async def test_stalled_backup_does_not_stop_a_writer_of_reserved_space(store):
    await write_chunk(store, "bulk/0")
    async with contextlib.aclosing(store.read_snapshot()) as pages:
        await anext(pages)
        with allow_reserved_space():
            for _ in range(2 * QUOTA_BYTES // CHUNK_BYTES):
                last_chunk = await write_chunk(store, "bulk/0")
        assert await store.get_value("bulk/0") == last_chunk
        assert await store.get_usage_fraction() < 1


async def test_group_that_an_earlier_release_left_with_an_alarm_recovers(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.cluster.etcd.process.get_backend_limit", lambda quota_bytes: quota_bytes)
    monkeypatch.setattr("splitrank.cluster.etcd.supervision.MAINTENANCE_INTERVAL_SECONDS", 3600)
    async with EtcdCluster(tmp_path, settings=SETTINGS) as cluster:
        store = cluster.stores.control
        with pytest.raises(StoreUnavailableError, match="space exceeded"):
            for index in itertools.count():
                await store.commit(expected={}, puts={f"bulk/{index:04}": bytes(CHUNK_BYTES)})
        monkeypatch.undo()
        for index in range(3):
            await cluster.kill(index)
            cluster.start(index)
            await cluster.wait_until_healthy()

        async def publish_version():
            with contextlib.suppress(StoreUnavailableError):
                return await store.commit(expected={}, puts={"version": b"2"})

        await wait_until(publish_version)
        assert await store.get_value("bulk/0000") == bytes(CHUNK_BYTES)
        await delete_and_wait_for_shrinking(store)


async def test_compaction_that_doubles_the_file_stops_no_write(tmp_path, monkeypatch):
    """etcd copies each page that loses a revision, with the large values on it, before it frees the page."""
    monkeypatch.setattr(SpaceMaintainer, "maintain_space", lambda _: asyncio.sleep(0))
    settings = {"store": {"quota_bytes": 100 << 20}}
    async with EtcdCluster(tmp_path, node_count=1, settings=settings) as cluster:
        store = cluster.stores.control
        for index in range(4 * 72):
            await store.commit(expected={}, puts={str(index): bytes(1 << 18), "heartbeat": b""})
        (member,) = store.client.members
        revision = (await member.get_status()).header.revision
        await member.kv.Compact(rpc.CompactionRequest(revision=revision, physical=True))
        assert await store.get_file_size_fraction() > 1.4
        assert await store.commit(expected={}, puts={"heartbeat": b""})


@pytest.mark.parametrize(
    ("file_mib", "used_mib", "is_due"),
    [(5400, 2600, True), (2600, 900, False), (2600, 100, True), (900, 10, False)],
)
def test_file_whose_uploads_were_filed_shrinks_to_at_most_one_gibibyte(file_mib, used_mib, is_due):
    status = SimpleNamespace(dbSize=file_mib << 20, dbSizeInUse=used_mib << 20)
    assert _is_defragmentation_due(status, 8 << 30) == is_due
