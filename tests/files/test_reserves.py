"""The free space that copies leave, on whole nodes in virtual time."""

import asyncio

import pytest

from fixtures.waiting import wait_until
from splitrank.environment import get_environment
from splitrank.files.client import FileStore
from splitrank.files.holders import PART_BYTES, SpacePriority
from splitrank.files.keeper import RESERVED_BYTES
from splitrank.files.local import attach_local_holder
from splitrank.membership.connections import open_stores
from splitrank.simulation.scenarios.file_invariants import get_copy_path
from splitrank.simulation.virtual.machines import VirtualFaults, get_node_host
from splitrank.store.quota import StoreFullError
from splitrank.store.sqlite import SqliteStore

pytestmark = pytest.mark.virtual_time


@pytest.mark.slow
async def test_holder_fetches_no_uploads_into_their_reserve(tmp_path):
    async with (
        VirtualFaults(tmp_path, node_count=3, kinds=(), settings={"gateway": {"worker_count": 1}}) as faults,
        await open_stores(faults.cluster.config) as stores,
    ):
        await faults.procedures.wait_for_store()
        (disk := get_node_host(faults.machines[2].node).disk).free_bytes = 2 << 30
        entry = await FileStore(stores.control).put_file(
            "shards/test", b"content", priority=SpacePriority.LOW
        )
        await asyncio.sleep(10)
        path = get_copy_path(faults.machines[2], 0, entry)
        assert not path.exists()
        disk.end_faults()
        await wait_until(path.exists)


@pytest.mark.slow
@pytest.mark.parametrize(("node_count", "roomy_count"), [(3, 0), (3, 1), (5, 2)])
async def test_lost_copy_is_fetched_once_the_group_has_reached_the_reserve(tmp_path, node_count, roomy_count):
    """Records keep growing after the last file fitted, so no disk of the same size has room for all files."""
    settings = {"gateway": {"worker_count": 1}}
    async with (
        VirtualFaults(tmp_path, node_count=node_count, kinds=(), settings=settings) as faults,
        await open_stores(faults.cluster.config) as stores,
    ):
        await faults.procedures.wait_for_store()
        entry = await FileStore(stores.control).put_file(
            "shards/test", b"content", priority=SpacePriority.LOW, requires_all_holders=True
        )
        for machine in faults.machines[roomy_count:]:
            get_node_host(machine.node).disk.free_bytes = RESERVED_BYTES[SpacePriority.LOW] - (400 << 20)
        (disk := get_node_host(faults.machines[-1].node).disk).free_bytes = RESERVED_BYTES[
            SpacePriority.NORMAL
        ]
        (path := get_copy_path(faults.machines[-1], 0, entry)).unlink()
        await asyncio.sleep(70)
        assert not path.exists()
        disk.free_bytes = RESERVED_BYTES[SpacePriority.LOW] - (400 << 20)
        await wait_until(path.exists)
        await faults.procedures.wait_for_store()
        assert all(len(list(get_copy_path(each, 0, entry).parent.iterdir())) == 1 for each in faults.machines)


async def test_concurrent_copies_share_the_free_space(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        files, priority = FileStore(attach_local_holder(store, tmp_path / "files")), SpacePriority.URGENT
        disk = get_environment().disk
        disk.free_bytes, disk.sync_seconds = RESERVED_BYTES[priority] + 3 * PART_BYTES // 2, 1
        writes = [files.put_file(key, bytes(PART_BYTES), priority=priority) for key in "abc"]
        results = await asyncio.gather(*writes, return_exceptions=True)
        assert sum(isinstance(result, StoreFullError) for result in results) == 2
