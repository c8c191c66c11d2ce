"""After a power loss, a gateway node starts from its own cache, and verifies it while the store is down."""

import asyncio
import os
from pathlib import Path

import pytest

from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.catalog import revisions
from splitrank.catalog.blobs import get_cache_directory
from splitrank.catalog.head import read_head
from splitrank.cluster.etcd.supervision import MemberSupervisor
from splitrank.environment import get_monotonic_time

pytestmark = pytest.mark.virtual_time


@pytest.fixture(autouse=True)
def cache_small_blobs(monkeypatch):
    for module in ("catalog.blobs", "catalog.small_blobs", "gateway.worker"):
        monkeypatch.setattr(f"splitrank.{module}.MIN_CACHED_BYTES", 6000)


async def get_snapshot_blob_path(shop, node):
    head = await read_head(shop.operator.stores.control)
    return get_cache_directory(node.config) / f"{head.index[0].digest}.blob"


async def test_only_a_gateway_node_synchronizes_its_cached_blobs_and_only_once(tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr(
        os, "fsync", lambda each: synced_paths.append(Path(f"/proc/self/fd/{each}").resolve())
    )
    async with open_shop(tmp_path, gateway_node_count=1, item_count=150) as shop:
        await asyncio.sleep(12)
        path = await get_snapshot_blob_path(shop, shop.nodes[3])
        assert synced_paths.count(path) == 1
        assert path.parent in synced_paths[synced_paths.index(path) :]
        assert {each.parent for each in synced_paths if each.suffix == ".blob"} == {path.parent}


@pytest.mark.parametrize("is_torn", [False, True])
async def test_cached_blob_is_verified_before_the_store_answers(tmp_path, monkeypatch, is_torn):
    async with open_shop(tmp_path, gateway_node_count=1, item_count=150) as shop:
        node, decode_segment, decoded_contents = shop.nodes[3], revisions.decode_segment, []
        content = (path := await get_snapshot_blob_path(shop, node)).read_bytes()
        await node.kill()
        revision = await shop.recall_item()
        for each in shop.nodes[:3]:
            await each.kill()
        for marker_path in path.parent.glob("*.memory"):  # All virtual nodes share this process.
            marker_path.unlink()
        if is_torn:
            path.write_bytes(content[:4096].ljust(len(content), b"\0"))

        def record_content(blob):
            decoded_contents.append(bytes(blob))
            return decode_segment(blob)

        monkeypatch.setattr(revisions, "decode_segment", record_content)
        await node.start()
        await asyncio.sleep(3)
        assert decoded_contents == ([] if is_torn else [content])
        assert not isinstance(await shop.try_sync(node), int)
        for each in shop.nodes[:3]:
            await each.start()

        async def get_served_revision():
            return result if isinstance(result := await shop.try_sync(node), int) else 0

        assert await wait_until(get_served_revision) >= revision
        assert path.read_bytes() == content


async def test_join_reads_no_heartbeats_while_the_store_is_starting(tmp_path, monkeypatch):
    async def refuse_start(self):
        await asyncio.sleep(1)
        return False

    async with open_shop(tmp_path) as shop:
        monkeypatch.setattr(MemberSupervisor, "_start_if_safe", refuse_start)
        for node in shop.nodes:
            await node.kill()
        for node in shop.nodes:
            await node.start()
        await asyncio.sleep(1)
        start_time = get_monotonic_time()
        await shop.faults.cluster.add_gateway_node()
        # The read of the revocations times out after 1 s, and that of the heartbeats would after 0.5 s more.
        assert get_monotonic_time() - start_time < 1.4
