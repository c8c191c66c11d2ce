"""Whatever the catalog's writers do, the urgent commands keep working."""

import asyncio
import random
import time

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.cluster import create_items, run_cluster
from fixtures.waiting import wait_until
from splitrank.catalog import maintenance
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.head import REBUILD_LEASE_KEY
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import get_heartbeat_key
from splitrank.store.compatibility import ClusterFormat
from splitrank.store.sqlite import SqliteStore

pytestmark = pytest.mark.slow
QUOTA_BYTES = 8 << 20


def add_random_images(items, rng):
    """Each item gets 500 bytes that do not compress."""
    return [replace(item, image=f"https://cdn.test/{rng.randbytes(500).hex()}.jpg") for item in items]


@pytest.mark.parametrize("node_count", [1, 3])
async def test_changes_and_an_oversized_import_stop_no_urgent_command(tmp_path, node_count):
    items, rng = create_items(2000), random.Random(0)
    settings = {"store": {"quota_bytes": QUOTA_BYTES}}
    async with run_cluster(tmp_path, items, node_count=node_count, settings=settings) as (_, operator):

        async def overwrite_catalog():
            with pytest.raises(SplitRankError, match=r"store\.quota_bytes"):
                await operator.import_catalog(add_random_images(create_items(20_000), rng))
            for _ in range(20):
                await operator.apply_catalog_changes(add_random_images(items[:150], rng))

        async def prevent_files():
            """While an earlier release is registered, every blob is stored in records."""
            heartbeat = msgspec.msgpack.encode((time.time(), False, None, None, ClusterFormat.RELEASE_0_4))
            await operator.stores.control.commit(expected={}, puts={get_heartbeat_key("earlier"): heartbeat})

        await prevent_files()
        async with asyncio.TaskGroup() as tasks:
            writer = tasks.create_task(overwrite_catalog())
            while not (await asyncio.wait([writer], timeout=1))[0]:
                await prevent_files()
                await operator.publish()
                await operator.roll_back(1)
                await operator.set_controls(is_reranking_enabled=False)
                await operator.apply_catalog_changes(removed_item_ids=[items.pop().item_id])
        status = await operator.get_status()
        assert status.catalog.item_count == len(items) < 2000

        async def is_within_quota():
            """A compaction can double etcd's file, until the defragmentation that follows it."""
            (usage_fraction,) = (await operator.get_status()).store_usage_fractions
            return usage_fraction and usage_fraction < 1

        await wait_until(is_within_quota)


async def test_running_rebuild_protects_its_own_blobs_and_not_abandoned_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "LEASE_TIMEOUT_SECONDS", 0.01)
    async with SqliteStore(tmp_path / "store.sqlite3", QUOTA_BYTES) as store:
        blobs, collector = BlobStore(store, tmp_path / "cache"), maintenance.GarbageCollector(store)
        abandoned = await blobs.put_blob(bytes(5 << 20))
        await collector.collect_garbage()
        own = await blobs.put_blob(bytes(1 << 18))
        for renewal in (b"1", b"2"):
            await asyncio.sleep(0.02)
            await store.commit(expected={}, puts={REBUILD_LEASE_KEY: b"a holder" + renewal})
            await collector.collect_garbage()
        assert await store.get_value(abandoned.marker_key) is None
        assert await store.get_value(own.marker_key)
