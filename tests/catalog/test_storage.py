import asyncio
import contextlib
import os
import random
from functools import partial

import pytest
from msgspec.structs import replace

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, pause_build
from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.catalog.blobs import BlobStore, MissingBlobError
from splitrank.catalog.head import HEAD_KEY, commit_head, encode_head, read_head, read_space_condition
from splitrank.catalog.item import CatalogError
from splitrank.catalog.maintenance import GarbageCollector, run_catalog_maintenance
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.device.cache import Cache
from splitrank.environment import correct_clock, get_monotonic_time, get_unix_time
from splitrank.model.weights import (
    CATEGORY_BIAS_COUNT,
    FEATURE_COUNT,
    create_initial_weights,
)
from splitrank.protocol.items import compute_bucket
from splitrank.store import leases
from splitrank.store.interface import get_prefix_range
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores
from splitrank.versions import releases

CONTENT = bytes(range(256)) * 5000


async def count_chunk_bytes(store):
    return sum(
        len(chunk) for _, chunk in await store.get_range(*get_prefix_range("catalog/chunks/"), 100_000)
    )


@pytest.mark.parametrize(
    "damaged_content", [b"", CONTENT[:-1], CONTENT[:-1] + b"!"], ids=["empty", "short", "altered"]
)
async def test_damaged_cache_file_is_downloaded_again(tmp_path, damaged_content):
    async with open_catalog(tmp_path) as catalog:
        blobs = BlobStore(catalog.store, tmp_path / "cache")
        reference = await blobs.put_blob(CONTENT)
        (path,) = (tmp_path / "cache").glob("*.blob")
        path.write_bytes(damaged_content)
        assert await blobs.get_blob(reference) == CONTENT == path.read_bytes()


async def test_unwritable_cache_directory_does_not_stop_serving(tmp_path):
    for name in ("writer", "replica"):
        (tmp_path / name).write_bytes(b"not a directory")
    async with open_catalog(tmp_path, create_items(2000)) as catalog:
        assert len(await catalog.get_served_items()) == 2000


async def test_processes_of_a_node_share_one_download(tmp_path):
    async with open_catalog(tmp_path) as catalog:
        reference = await BlobStore(catalog.store, tmp_path / "writer").put_blob(CONTENT)
        await BlobStore(catalog.store, tmp_path / "node").get_blob(reference)
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        assert await BlobStore(catalog.store, tmp_path / "node").get_blob(reference) == CONTENT
        with pytest.raises(MissingBlobError):
            await BlobStore(catalog.store, tmp_path / "other node").get_blob(reference)


async def test_node_with_a_wrong_clock_keeps_a_replaced_blob_for_its_timeout(tmp_path):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        blobs = BlobStore(catalog.store, tmp_path / "cache")
        await blobs.get_blob(await blobs.put_blob(CONTENT))
        with correct_clock(get_unix_time() - get_monotonic_time() + 86400):
            blobs.prune_cache([], 600)
        assert list((tmp_path / "cache").glob("*.blob"))


async def test_head_cannot_commit_a_collected_blob(tmp_path):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        head = await read_head(catalog.store)
        blobs = BlobStore(catalog.store, tmp_path)
        kept = await blobs.put_blob(CONTENT)
        await GarbageCollector(catalog.store, replaced_timeout_seconds=0).collect_garbage()
        assert await blobs.get_blob(kept) == CONTENT
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        assert not await commit_head(
            catalog.store, encode_head(head), replace(head, source=(*head.source, kept))
        )


@pytest.mark.slow
async def test_store_and_cache_stay_flat_under_churn(tmp_path):
    async with open_catalog(tmp_path, create_items(1000)) as catalog:
        initial_bytes = await count_chunk_bytes(catalog.store)
        for index in range(60):
            await catalog.writer.apply_changes([create_item(1000 + index)], [f"item-{index}"])
        head = await read_head(catalog.store)
        assert len(head.source) <= 8 and len(head.index) <= 8
        await catalog.writer.compact()
        await GarbageCollector(catalog.store, replaced_timeout_seconds=0).collect_garbage()
        assert await count_chunk_bytes(catalog.store) < 1.1 * initial_bytes
        BlobStore(catalog.store, tmp_path / "writer").prune_cache(
            (await read_head(catalog.store)).list_blobs(), 0
        )
        assert sum(path.stat().st_size for path in (tmp_path / "writer").iterdir()) < initial_bytes
    async with open_catalog(
        tmp_path / "empty node", store=(store := SqliteStore(tmp_path / "store.sqlite3"))
    ) as catalog:
        assert len(await catalog.get_served_items()) == 1000
    await store.close()


async def test_compaction_outlasts_the_collection_of_replaced_deltas(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.blobs._MAX_INLINE_BYTES", 0)
    async with open_catalog(tmp_path, create_items(100)) as catalog:
        await catalog.writer.apply_changes([], ["item-0"])
        put_blob = BlobStore.put_blob

        async def change_before_upload(blobs, content):
            monkeypatch.setattr(BlobStore, "put_blob", put_blob)
            await catalog.writer.apply_changes([], ["item-1"])
            await GarbageCollector(catalog.store, 0).collect_garbage()
            return await put_blob(blobs, content)

        monkeypatch.setattr(BlobStore, "put_blob", change_before_upload)
        await catalog.writer.compact()
        assert len(await catalog.get_served_items()) == 98


def create_config(directory):
    return NodeConfig(
        name="a", nodes=(NodeAddress("a"),), data_directory=directory, secrets_directory=directory
    )


async def test_served_and_previous_spaces_outlive_unpublished_ones(tmp_path):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        writer, cluster = catalog.writer, (create_config(tmp_path), Stores((catalog.store,)))
        first = (await catalog.wait_for_index()).feature_space
        await releases.publish_initial_version(*cluster, first)
        second = await writer.reencode()
        await releases.publish_feature_space(*cluster, second)
        unpublished = [await writer.reencode() for _ in range(4)]
        assert (await writer.get_summary()).feature_spaces == (*unpublished[:0:-1], second, first)
        condition = await read_space_condition(catalog.store, first)
        await releases.publish_feature_space(*cluster, unpublished[-1])
        await writer.record_served_space()
        assert (await writer.get_summary()).feature_spaces == (*unpublished[:1:-1], second)
        await wait_until(lambda: catalog.replica.get_index(first) is None)
        assert not await catalog.store.commit(expected=condition, puts={"rollback": b""})
        assert await read_space_condition(catalog.store, first) is None


async def test_paused_import_does_not_drop_a_space_that_was_published_meanwhile(tmp_path, monkeypatch):
    # The lease of a paused process expires.
    monkeypatch.setattr("splitrank.catalog.rebuilds.hold_lease", lambda *_: contextlib.nullcontext())
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items(10))
        await operator.reencode_catalog()
        with pytest.raises(CatalogError, match="try again"):
            async with pause_build(partial(operator.import_catalog, create_items(20))):
                served_space = (await operator.reencode_catalog()).model.feature_space
                await operator.catalog.record_served_space()
        assert served_space in (await operator.catalog.get_summary()).feature_spaces


async def test_unknown_format_is_a_clear_error_and_the_replica_keeps_serving(tmp_path, caplog):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        index = await catalog.wait_for_index()
        await catalog.store.commit(expected={}, puts={HEAD_KEY: b"\x63future"})
        with pytest.raises(CatalogError, match="has format 99"):
            await catalog.writer.apply_changes([], ["item-1"])
        await wait_until(lambda: "has format 99" in caplog.text)
        assert catalog.replica.get_index(index.feature_space) is index


async def test_lease_of_a_dead_writer_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_TIMEOUT_SECONDS", 0.5)
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        await catalog.store.commit(expected={}, puts={"catalog/leases/commit": os.urandom(8)})
        assert (await catalog.writer.apply_changes([], ["item-1"])).revision == 2


@pytest.mark.slow
async def test_maintenance_plans_slots_and_pages_and_replaces_a_poor_dictionary(tmp_path, monkeypatch):
    config = create_config(tmp_path)
    rng = random.Random(1)
    async with open_catalog(tmp_path, create_items(3)) as catalog:
        stores, client = Stores((catalog.store,)), IndexClient()
        await releases.publish_initial_version(
            config, stores, (await catalog.wait_for_index()).feature_space, read_space_condition
        )
        weights = create_initial_weights()
        weights[FEATURE_COUNT + compute_bucket("Shop > Category 11") % CATEGORY_BIAS_COUNT] = 3
        manifest = await releases.publish_weights(config, stores, weights)
        # Neither the dictionary of three items nor the commit's own planning is enough for these.
        monkeypatch.setattr("splitrank.catalog.plans._MAX_PLANNING_COST", 0)
        url_prefix = rng.randbytes(100).hex()
        added_items = [
            create_item(index, url=f"{url_prefix}/{index}", sales_rank=None) for index in range(3000)
        ]
        await catalog.writer.apply_changes(added_items, [])
        task = asyncio.create_task(run_catalog_maintenance(config, stores, lambda: manifest))

        async def is_maintained():
            client.cache = Cache()
            await catalog.sync_client(client)
            first_item = next(iter(client.get_slate().values()))
            return (
                client.cache.state.block_count == 12
                and client.response_size < 300_000
                and first_item.display.category == "Shop > Category 11"
            )

        try:
            await wait_until(is_maintained)
        finally:
            task.cancel()
            await asyncio.wait([task])
        assert {item.display.url for item in client.get_items().values()} == {
            item.url for item in added_items
        }


@pytest.mark.slow
async def test_upload_on_etcd_outlasts_the_leader_and_slates_outlast_the_store(tmp_path):
    async with (
        EtcdCluster(tmp_path / "etcd") as cluster,
        open_catalog(tmp_path, store=cluster.stores.control) as catalog,
    ):
        await catalog.writer.import_items(create_items(12_000))
        leader = await cluster.find_leader()
        await cluster.kill(leader)
        blobs = BlobStore(catalog.store, tmp_path / "blobs")
        assert (
            await BlobStore(catalog.store, tmp_path / "other").get_blob(await blobs.put_blob(CONTENT))
            == CONTENT
        )
        await catalog.writer.apply_changes([], ["item-0"])
        index = await catalog.wait_for_index()
        await cluster.kill(*{0, 1, 2} - {leader})
        await asyncio.sleep(1)
        assert catalog.replica.get_index(index.feature_space) is index
