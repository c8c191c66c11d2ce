"""Files of whole nodes, whose disks are ext4 images that lose power and fill up."""

import asyncio
import contextlib
import fcntl
import os
import random
import struct

import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.etcd.raft_log import list_segments
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.environment import get_environment
from splitrank.files.client import FileStore
from splitrank.files.format import PAGE_BYTES, read_local_file
from splitrank.files.holders import PART_BYTES
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_files_directory, get_group_directory
from splitrank.simulation.server_faults.injector import FaultNotExercisedError, ServerFaults
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.workload import TimelineEvent

pytestmark = pytest.mark.slow

FIBMAP = 1


async def test_listed_files_survive_the_power_loss_of_every_node_and_a_full_disk(tmp_path):
    rng, contents = random.Random(0), {}
    settings = {"gateway": {"worker_count": 1}}
    async with (
        ServerFaults(tmp_path, node_count=3, kinds={"power_loss", "disk_full"}, settings=settings) as faults,
        await open_stores(faults.cluster.config) as stores,
    ):
        files = FileStore(stores.control)

        async def put_file():
            content = rng.randbytes(rng.randrange(2 * PART_BYTES))
            contents[await files.put_file(f"test/{rng.randrange(1 << 60)}", content)] = content

        async def put_files():
            while True:
                await retry_while_unavailable(put_file)

        await faults.procedures.wait_for_store()
        writer = asyncio.create_task(put_files())
        try:
            await wait_until(lambda: len(contents) >= 3)
            await faults.inject(TimelineEvent(0, "power_loss", target="all", duration_s=0))
        except FaultNotExercisedError as error:
            pytest.skip(str(error))
        finally:
            writer.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await writer
        await faults.procedures.wait_for_store()

        async def is_lack_reported():
            await retry_while_unavailable(put_file)
            return not all(each.is_voting for each in await fetch_member_statuses(faults.cluster.config))

        async with faults.machines[2].keep_disks_full():
            await wait_until(is_lack_reported)
            await retry_while_unavailable(put_file)
        await wait_until(lambda: list_paths(faults.machines[2], [*contents][-1:])[0].exists())
        await faults.procedures.wait_for_store()
        for machine in faults.machines:
            assert list(map(read_local_file, list_paths(machine, contents))) == list(contents.values())


def zero_first_sector(machine, path):
    """Write to the device behind the file system, so that the page cache keeps the earlier content."""
    image_path = machine.node.config.data_directory.with_name("store.ext4")
    with path.open("rb") as file, image_path.open("r+b") as image:
        content = file.read(PAGE_BYTES)
        (block_number,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 0)))
        offset = block_number * os.fstatvfs(file.fileno()).f_bsize
        assert os.pread(image.fileno(), 512, offset) == content[:512]
        os.pwrite(image.fileno(), bytes(512), offset)


async def test_corrupt_sectors_behind_the_page_cache_are_repaired(tmp_path):
    settings = {"gateway": {"worker_count": 1}, "store": {"integrity_check_interval_seconds": 1}}
    async with (
        ServerFaults(tmp_path, node_count=3, kinds={"power_loss"}, settings=settings) as faults,
        await open_stores(faults.cluster.config) as stores,
    ):
        if (machine := faults.machines[2]).disks is None:
            pytest.skip("it needs loop devices")
        files, content = FileStore(stores.control), random.Random(0).randbytes(PAGE_BYTES)
        await faults.procedures.wait_for_store()
        await retry_while_unavailable(lambda: stores.control.commit(expected={}, puts={"a": content * 4}))
        await retry_while_unavailable(lambda: files.put_file("a", content, requires_all_holders=True))
        await faults.procedures.wait_for_store()
        directory = machine.disks.namespace.resolve_path(get_group_directory(machine.node.config, 0))
        for path in (*list_paths(machine, [await files.get_entry("a")]), list_segments(directory)[0]):
            with path.open("rb") as file:
                zero_first_sector(machine, path)
                await wait_until(lambda: not os.fstat(file.fileno()).st_nlink, 120)
            await faults.procedures.wait_for_store()


async def test_sole_copy_is_rewritten_from_the_page_cache(tmp_path):
    """etcd never writes the start of its log again."""
    store_settings = {"backend": "etcd", "integrity_check_interval_seconds": 1}
    settings = {"gateway": {"worker_count": 1}, "store": store_settings}
    async with (
        ServerFaults(tmp_path, node_count=1, kinds={"power_loss"}, settings=settings) as faults,
        await open_stores(faults.cluster.config) as stores,
    ):
        if (machine := faults.machines[0]).disks is None:
            pytest.skip("it needs loop devices")
        content = random.Random(0).randbytes(4 * PAGE_BYTES)
        await retry_while_unavailable(lambda: stores.control.commit(expected={}, puts={"a": content}))
        directory = machine.disks.namespace.resolve_path(get_group_directory(machine.node.config, 0))
        zero_first_sector(machine, path := list_segments(directory)[0])
        await wait_until(lambda: any(get_environment().disk.read_uncached(path, 0, 512)), 120)
        with contextlib.suppress(FaultNotExercisedError):
            await faults.inject(TimelineEvent(0, "power_loss", target="all", duration_s=0))
        assert await retry_while_unavailable(lambda: stores.control.get_value("a")) == content


def list_paths(machine, entries):
    directory = machine.disks.namespace.resolve_path(get_files_directory(machine.node.config, 0))
    return [directory / entry.name for entry in entries]
