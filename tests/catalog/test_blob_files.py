"""Large blobs are files of the store, and every kind of process reads them."""

import asyncio
import random

import pytest

from fixtures.cluster import create_items
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator, open_operator
from splitrank.catalog.blob_contents import (
    CHUNK_BYTES,
    CHUNK_PREFIX,
    ChunkReader,
    get_chunk_key,
    get_chunk_range,
)
from splitrank.catalog.blobs import COMMITTED, PENDING, BlobStore, MissingBlobError, delete_blob
from splitrank.catalog.head import read_head
from splitrank.cluster.launcher import LocalCluster
from splitrank.files import keeper
from splitrank.files.client import FileStore
from splitrank.files.holders import SpacePriority
from splitrank.files.local import attach_local_holder
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_files_directory
from splitrank.simulation.virtual.machines import VirtualFaults, get_node_host
from splitrank.store.interface import FileAccess, get_prefix_range
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores

pytestmark = pytest.mark.virtual_time

CONTENT = random.Random(0).randbytes(BlobStore.min_file_bytes + CHUNK_BYTES + 5)


@pytest.fixture
async def store(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        yield attach_local_holder(store, tmp_path / "files")


async def count_chunks(store):
    return len(await store.get_range(*get_prefix_range(CHUNK_PREFIX), 1000))


async def list_entries(store):
    return await FileStore(store).list_entries("catalog/", "catalog0", 1000)


async def test_large_blob_is_a_file_that_needs_no_quota_and_no_cache(store, tmp_path):
    blobs = BlobStore(store, tmp_path / "cache")
    await blobs.put_blob(CONTENT[: BlobStore.min_file_bytes - 1])
    assert (await count_chunks(store), await list_entries(store)) == (4, [])
    store.quota_bytes = len(CONTENT)
    reference = await blobs.put_blob(CONTENT)
    assert (await count_chunks(store), len(await list_entries(store))) == (4, 1)
    assert await blobs.get_blob(reference) == CONTENT
    assert not (tmp_path / "cache" / f"{reference.digest}.blob").exists()
    await delete_blob(store, reference.marker_key, PENDING)
    assert await FileStore(store).purge_files() and not list((tmp_path / "files").iterdir())
    with pytest.raises(MissingBlobError):
        await blobs.get_blob(reference)


async def test_worker_maps_the_copy_of_its_node_without_the_store(store, tmp_path):
    reference = await BlobStore(store, tmp_path / "cache").put_blob(CONTENT)
    async with SqliteStore(tmp_path / "empty.sqlite3") as worker_store:
        worker_store.file_holders = FileAccess(tmp_path / "files")
        assert await BlobStore(worker_store, tmp_path / "worker").get_blob(reference) == CONTENT


async def test_full_disk_leaves_chunks_that_move_to_a_file_during_a_download(store, tmp_path, monkeypatch):
    blobs = BlobStore(store, tmp_path / "cache")
    with monkeypatch.context() as context:
        context.setitem(keeper.RESERVED_BYTES, SpacePriority.NORMAL, 1 << 60)
        reference = await blobs.put_blob(CONTENT)
    assert (await count_chunks(store), await list_entries(store)) == (6, [])
    assert not await blobs.move_chunks_to_file(reference), "the blob is still pending"
    await store.commit(expected={}, puts={reference.marker_key: COMMITTED})
    end_key, reader = get_chunk_range(reference.name)[1], ChunkReader(store)
    keys = [get_chunk_key(reference.name, index * CHUNK_BYTES) for index in range(7)]
    expected_ranges = [await reader.get_range(key, end_key, 2) for key in keys]
    assert await blobs.move_chunks_to_file(reference)
    assert await count_chunks(store) == 0
    assert [await reader.get_range(key, end_key, 2) for key in keys] == expected_ranges
    [entry] = await list_entries(store)
    await FileStore(store).put_file(entry.key, CONTENT, replaces=entry)  # As a restore does.
    assert await FileStore(store).purge_files()
    assert await reader.get_range(keys[0], end_key, 2) == expected_ranges[0]


async def test_backup_with_files_restores_to_a_store_without_holders(tmp_path, monkeypatch):
    monkeypatch.setattr(BlobStore, "min_file_bytes", 0)
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(create_items())
        assert await list_entries(operator.stores.control) and not await count_chunks(operator.stores.control)
        await create_backup(operator, tmp_path / "backup", lambda *_: None)
    async with SqliteStore(tmp_path / "external") as store:
        operator = Operator(LocalCluster.create(tmp_path / "new").config, Stores((store,)))
        await restore_backup(operator, tmp_path / "backup", lambda *_: None)
        assert await count_chunks(store) and not await list_entries(store)
        for blob in (await read_head(store)).list_blobs():
            assert len(await BlobStore(store, tmp_path / "cache").get_blob(blob)) == blob.size


@pytest.mark.slow
async def test_maintenance_files_chunks_once_every_holder_has_room(tmp_path, monkeypatch):
    """A gateway node, and a store node whose copies are lost, then load the catalog from those files."""
    monkeypatch.setattr(BlobStore, "min_file_bytes", 0)
    monkeypatch.setattr("splitrank.catalog.maintenance._FILING_RETRY_SECONDS", 1)
    settings = {"gateway": {"worker_count": 1}}
    async with (
        VirtualFaults(tmp_path, node_count=3, kinds=(), settings=settings) as faults,
        await open_stores(faults.cluster.config) as stores,
    ):
        await faults.procedures.wait_for_store()
        disks = [get_node_host(machine.node).disk for machine in faults.machines]
        for disk in disks[1:]:
            disk.free_bytes = 0
        await Operator(faults.cluster.config, stores).import_catalog(create_items())
        await faults.cluster.wait_until_ready()
        disks[1].end_faults()
        chunk_count = await count_chunks(stores.control)
        await asyncio.sleep(12)
        assert await count_chunks(stores.control) >= chunk_count > 0
        disks[2].end_faults()

        async def is_head_filed():
            blobs = (await read_head(stores.control)).list_blobs()
            return not any([await stores.control.get_range(*get_chunk_range(blob.name), 1) for blob in blobs])

        await wait_until(is_head_filed)
        async with faults.machines[2].keep_stopped():
            faults.machines[2].erase_disk()
            disks[2].free_bytes = 0
        gateway = await faults._create_machine(lambda host: faults.cluster.add_gateway_node(host=host))
        await gateway.start_if_due()
        await faults.cluster.wait_until_ready()
        assert not list(get_files_directory(faults.machines[2].node.config, 0).glob("*"))
