"""What counts as evidence of an intact or a damaged copy, and what the scrubber reports."""

import asyncio
import contextlib
import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.aggregation import cancel_task
from fixtures.waiting import wait_until
from splitrank.environment import get_environment
from splitrank.environment.disk import Disk
from splitrank.files.client import FileStore
from splitrank.files.entries import get_entry_range, parse_name
from splitrank.files.format import PAGE_BYTES, read_local_range, write_local_file
from splitrank.files.local import attach_local_holder
from splitrank.files.maintenance import FileHolder
from splitrank.simulation.scenarios.file_faults import damage_copy, damage_sector
from splitrank.store.sqlite import SqliteStore


@pytest.mark.virtual_time
async def test_damage_of_one_copy_is_not_logged_as_the_loss_of_all(tmp_path, caplog):
    """The manual's remedy for a file that no node has is a restore."""
    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        attach_local_holder(store, directory := tmp_path / "files")
        entry = await FileStore(store).put_file("catalog/blob", b"content")
        (directory / entry.name).write_bytes(b"other content")
        holder = FileHolder("node-1", store, directory, check_interval_seconds=0.1)
        task = asyncio.create_task(holder.run())
        await wait_until(holder.count_lacking_files)
        task.cancel()
    assert "the copy of the file catalog/blob is damaged" in caplog.text
    assert "no node has" not in caplog.text


@pytest.mark.virtual_time
@pytest.mark.parametrize("is_listed", [False, True])
async def test_missing_copy_is_logged_only_if_its_file_is_still_listed(tmp_path, caplog, is_listed):
    """An erasure deletes copies through another keeper, before the holder reads the list again."""
    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        attach_local_holder(store, directory := tmp_path / "files")
        entry = await FileStore(store).put_file("catalog/blob", b"content")
        holder = FileHolder("node-1", store, directory, check_interval_seconds=0.1)
        task = asyncio.create_task(holder.run())
        await wait_until(lambda: not holder.get_problem())
        await asyncio.sleep(1)
        if is_listed:
            (directory / entry.name).unlink()
        else:
            await store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range()])
            assert await FileStore(store).purge_files() and not (directory / entry.name).exists()
        await asyncio.sleep(2)
        task.cancel()
    assert caplog.text.count("the copy of the file catalog/blob") == holder.count_lacking_files() == is_listed


@contextlib.asynccontextmanager
async def create_files(directory, keys=("shards/0000/1", "shards/0000/2", "catalog/blob")):
    """Yield a function that returns a new holder, and the paths of the copies."""
    async with SqliteStore(directory / "store.sqlite3") as store:
        files = FileStore(attach_local_holder(store, path := directory / "files"))
        entries = [await files.put_file(key, key.encode() * PAGE_BYTES) for key in keys]
        yield (
            lambda interval_seconds=3600: FileHolder("node-1", store, path, interval_seconds),
            [path / entry.name for entry in entries],
        )


@contextlib.asynccontextmanager
async def run_holder(holder):
    task = asyncio.create_task(holder.run())
    try:
        yield holder
    finally:
        await cancel_task(task)


async def list_problems(holder, seconds):
    problems = []
    for _ in range(round(seconds * 100)):
        problems.append(holder.get_problem())
        await asyncio.sleep(0.01)
    return problems


@given(st.integers(0, 3 * PAGE_BYTES), st.integers(0, 4 * PAGE_BYTES), st.integers(0, 4 * PAGE_BYTES))
def test_uncached_read_returns_any_range(tmp_path_factory, size, offset, length):
    (path := tmp_path_factory.getbasetemp() / "uncached").write_bytes(
        content := random.Random(size).randbytes(size)
    )
    assert Disk().read_uncached(path, offset, length) == content[offset : offset + length]


@pytest.mark.virtual_time
@pytest.mark.parametrize("seed", range(8))
async def test_holder_that_starts_on_a_damaged_copy_is_never_complete(tmp_path, seed):
    async with create_files(tmp_path) as (create_holder, paths):
        for path in paths:  # Without parity, as release 0.5.0 wrote them.
            write_local_file(path, read_local_range(path, 0, parse_name(path.name).size))
        damage_copy(rng := random.Random(seed), path := rng.choice(paths))
        for _ in range(2):  # A restart forgets nothing.
            async with run_holder(create_holder()) as holder:
                assert all(problems := await list_problems(holder, 2))
        remedy = "catalog import" if path.name.startswith("catalog") else "store recover"
        assert "1 of 3 files" in problems[-1] and f"run `splitrank {remedy}" in problems[-1]
        assert await create_holder().find_problem() == problems[-1]


@pytest.mark.virtual_time
async def test_one_damaged_copy_makes_the_holder_verify_the_others(tmp_path):
    async with create_files(tmp_path) as (create_holder, paths), run_holder(create_holder()) as holder:
        await wait_until(lambda: not holder.get_problem())
        for path in paths:
            path.write_bytes(b"")
        await asyncio.gather(holder.read_range(parse_name(paths[0].name), 0, 1), return_exceptions=True)
        await asyncio.sleep(1)
        assert holder.count_lacking_files() == len(paths)


@pytest.mark.virtual_time
async def test_corrupt_sector_is_repaired_from_the_page_cache(tmp_path):
    disk = get_environment().disk
    async with create_files(tmp_path) as (create_holder, paths), run_holder(create_holder(1)) as holder:
        await wait_until(lambda: not holder.get_problem())
        damage_sector(rng := random.Random(0), disk, paths[0])
        await asyncio.sleep(7)
        assert not holder.get_problem() and not disk.device_contents
        disk.lose_power(rng)
        assert read_local_range(paths[0], 0, 6) == b"shards"


@pytest.mark.virtual_time
async def test_stalled_disk_is_not_damaged(tmp_path):
    async with create_files(tmp_path) as (create_holder, _), run_holder(create_holder(1)) as holder:
        await wait_until(lambda: not holder.get_problem())
        get_environment().disk.read_seconds = 15
        assert not any(await list_problems(holder, 35))
