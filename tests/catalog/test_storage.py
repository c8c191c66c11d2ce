import asyncio
import contextlib
import os
from functools import partial

import pytest
from msgspec.structs import replace

from fixtures.catalog import create_item, create_items, open_catalog, pause_build
from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.catalog import leases
from splitrank.catalog.blobs import BlobStore, MissingBlobError
from splitrank.catalog.head import HEAD_KEY, commit_head, read_head, read_space_condition
from splitrank.catalog.item import CatalogError
from splitrank.catalog.maintenance import GarbageCollector, run_catalog_maintenance
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.model.weights import FEATURE_SCHEMA, create_initial_weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.versions import Model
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
        assert len((await catalog.get_slates())[0]) >= 300


async def test_processes_of_a_node_share_one_download(tmp_path):
    async with open_catalog(tmp_path) as catalog:
        reference = await BlobStore(catalog.store, tmp_path / "writer").put_blob(CONTENT)
        await BlobStore(catalog.store, tmp_path / "node").get_blob(reference)
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        assert await BlobStore(catalog.store, tmp_path / "node").get_blob(reference) == CONTENT
        with pytest.raises(MissingBlobError):
            await BlobStore(catalog.store, tmp_path / "other node").get_blob(reference)


async def test_head_cannot_commit_a_collected_blob(tmp_path):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        head = await read_head(catalog.store)
        blobs = BlobStore(catalog.store, tmp_path)
        kept = await blobs.put_blob(b"kept")
        await GarbageCollector(catalog.store, replaced_timeout_seconds=0).collect_garbage()
        assert await blobs.get_blob(kept) == b"kept"
        await GarbageCollector(catalog.store, 0, 0).collect_garbage()
        assert not await commit_head(catalog.store, head, replace(head, source=(*head.source, kept)))


async def test_store_and_cache_stay_flat_under_churn(tmp_path):
    async with open_catalog(tmp_path, create_items(1000)) as catalog:
        initial_bytes = await count_chunk_bytes(catalog.store)
        for index in range(60):
            await catalog.writer.apply_changes([create_item(1000 + index)], [f"item-{index}"])
        head = await read_head(catalog.store)
        assert len(head.source) <= 8 and len(head.spaces[0].segments) <= 8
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


def create_config(directory):
    return NodeConfig(
        name="a", nodes=(NodeAddress("a"),), data_directory=directory, secrets_directory=directory
    )


async def test_served_and_previous_spaces_outlive_unpublished_ones(tmp_path):
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        writer, cluster = catalog.writer, (create_config(tmp_path), Stores((catalog.store,)))
        first, _ = await catalog.wait_for_index()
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
    monkeypatch.setattr("splitrank.catalog.writer.MAX_DELTA_IMPORT_COUNT", 1)
    # The lease of a paused process expires.
    monkeypatch.setattr("splitrank.catalog.writer.hold_lease", lambda *_: contextlib.nullcontext())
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
        feature_space, index = await catalog.wait_for_index()
        await catalog.store.commit(expected={}, puts={HEAD_KEY: b"\x63future"})
        with pytest.raises(CatalogError, match="has format 99"):
            await catalog.writer.apply_changes([], ["item-1"])
        await wait_until(lambda: "has format 99" in caplog.text)
        assert catalog.replica.get_index(feature_space) is index


async def test_lease_of_a_dead_writer_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_TIMEOUT_SECONDS", 0.5)
    async with open_catalog(tmp_path, create_items(10)) as catalog:
        await catalog.store.commit(expected={}, puts={"catalog/leases/commit": os.urandom(8)})
        assert (await catalog.writer.apply_changes([], ["item-1"])).revision == 2


async def test_maintenance_follows_the_served_model_and_compacts(tmp_path):
    config = create_config(tmp_path)
    weights = encode_weights(2 * create_initial_weights())
    async with open_catalog(tmp_path, create_items(400)) as catalog:
        feature_space, _ = await catalog.wait_for_index()
        await catalog.writer.apply_changes([], [f"item-{index}" for index in range(60)])
        model = Model(1, feature_space, FEATURE_SCHEMA, weights, b"", DEFAULT_PRIVACY, 0, b"", 0.0)
        await releases.publish_initial_version(config, Stores((catalog.store,)), feature_space)
        task = asyncio.create_task(run_catalog_maintenance(config, Stores((catalog.store,)), lambda: model))

        async def is_maintained():
            head = await read_head(catalog.store)
            return (head.changed_item_count, head.served_feature_spaces, head.spaces[0].weights) == (
                0,
                (feature_space,),
                weights,
            )

        await wait_until(is_maintained)
        task.cancel()
        await asyncio.wait([task])
        assert len(await catalog.get_served_items()) == 340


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
        feature_space, index = await catalog.wait_for_index()
        await cluster.kill(*{0, 1, 2} - {leader})
        await asyncio.sleep(1)
        assert catalog.replica.get_index(feature_space) is index
