"""The contract of FileStore, on SQLite and a real directory."""

import asyncio
import random
import threading

import pytest
import pytest_asyncio

from fixtures.waiting import wait_until
from splitrank.files import directory, disk_guard, keeper
from splitrank.files.client import FileStore
from splitrank.files.entries import PENDING_PREFIX, STORE_ID_KEY, get_entry_range, get_pending_range
from splitrank.files.holders import PART_BYTES, FileLostError, SpacePriority
from splitrank.files.local import attach_local_holder
from splitrank.store.fencing import FencedError, fence_store, require_recovery
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.quota import StoreFullError
from splitrank.store.sqlite import SqliteStore

pytestmark = pytest.mark.asyncio


@pytest_asyncio.fixture
async def store(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        yield attach_local_holder(store, tmp_path / "files")


def list_names(store):
    return sorted(path.name for path in store.file_holders.local_path.glob("*"))


def run_around_transfer(store, *, before=None, after=None):
    """Make the next transfer await `before` and `after`."""
    holder = store.file_holders.keeper

    async def store_copy(*arguments):
        del holder.store_copy
        if before:
            await before()
        await holder.store_copy(*arguments)
        if after:
            await after()

    holder.store_copy = store_copy


@pytest.mark.parametrize("size", [0, 10, PART_BYTES, 5 * PART_BYTES + 3])
async def test_file_is_listed_with_the_other_writes(store, size):
    files, content = FileStore(store), random.Random(size).randbytes(size)
    await store.commit(expected={}, puts={"rows/1": b"old"})
    assert await files.is_writable()
    entry = await files.put_file(
        "a/1", content, metadata=b"m", puts={"filed": b"1"}, deleted_ranges=[get_prefix_range("rows/")]
    )
    assert entry.metadata == b"m"
    assert [entry] == await files.list_entries("a/", "a0", 10) == [await files.get_entry("a/1")]
    assert (await store.get_value("filed"), await store.get_value("rows/1")) == (b"1", None)
    assert await store.get_range(*get_prefix_range(PENDING_PREFIX), 1) == []
    assert await files.read_file(entry) == content
    assert await files.read_range(entry, size // 3, size // 2) == content[size // 3 :][: size // 2]


async def test_replaced_and_deleted_files_are_purged(store):
    files = FileStore(store)
    first, kept = await files.put_file("a", b"first"), await files.put_file("b", b"kept")
    assert await files.put_file("a", b"second") is None
    second = await files.put_file("a", b"first", replaces=first)
    assert await files.put_file("a", b"third", replaces=first) is None
    assert await files.purge_files()
    assert list_names(store) == [second.name, kept.name]
    await store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range("a", "b")])
    assert await files.purge_files()
    assert list_names(store) == [kept.name]
    with pytest.raises(FileLostError, match="file a"):
        await files.read_file(second)


async def test_hold_keeps_deleted_files(store):
    files = FileStore(store)
    entry = await files.put_file("a", b"content")
    async with files.hold_files():
        await store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range()])
        assert not await files.purge_files()
        assert await files.read_file(entry) == b"content"
    assert await files.purge_files()
    assert list_names(store) == []


async def test_purge_keeps_pending_files_and_those_of_another_store(store):
    files = FileStore(store)
    run_around_transfer(store, after=files.purge_files)
    entry = await files.put_file("a", b"content")
    await store.commit(expected={}, puts={STORE_ID_KEY: bytes(8)}, deleted_ranges=[get_entry_range()])
    assert await files.purge_files()
    assert list_names(store) == [entry.name]


async def test_failed_comparison_sends_nothing_or_lists_nothing(store):
    files = FileStore(store)
    assert await files.put_file("a", b"content", expected={"count": b"1"}) is None
    assert list_names(store) == []
    run_around_transfer(store, after=lambda: store.commit(expected={}, puts={"count": b"1"}))
    assert await files.put_file("a", b"content", expected={"count": None}, puts={"filed": b""}) is None
    assert await files.purge_files()
    assert (await files.get_entry("a"), await store.get_value("filed"), list_names(store)) == (None, None, [])


async def test_holder_refuses_a_file_whose_pending_record_was_deleted(store):
    deleted_ranges = [get_pending_range("shards/3/")]
    run_around_transfer(
        store, before=lambda: store.commit(expected={}, puts={}, deleted_ranges=deleted_ranges)
    )
    assert await FileStore(store).put_file("shards/3/1", b"an erased device") is None
    assert list_names(store) == []


async def test_fenced_writer_lists_nothing(store):
    files = FileStore(await fence_store(store))
    run_around_transfer(store, after=lambda: require_recovery(store))
    with pytest.raises(FencedError):
        await files.put_file("a", b"content")
    assert await files.get_entry("a") is None


async def test_low_priority_stops_first_on_a_full_disk(store, monkeypatch):
    monkeypatch.setitem(keeper.RESERVED_BYTES, SpacePriority.LOW, 1 << 60)
    with pytest.raises(StoreFullError, match="free bytes"):
        await FileStore(store).put_file("a", b"content", priority=SpacePriority.LOW)
    assert await FileStore(store).put_file("a", b"content")


async def test_hung_disk_gets_no_further_reads(store, monkeypatch):
    entry, disk = await FileStore(store).put_file("a", b"content"), store.file_holders.keeper.directory
    is_released, now = threading.Event(), 0.0
    with monkeypatch.context() as context:
        context.setattr(disk_guard, "get_monotonic_time", lambda: now)
        context.setattr(directory, "read_local_range", lambda *_: is_released.wait(60))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(disk.read_range(entry, 0, 1), 0.01)
        now = 11.0
        with pytest.raises(StoreUnavailableError, match="hung"):
            await disk.read_range(entry, 0, 1)
        is_released.set()
        await wait_until(lambda: not disk.guard._start_times)
    assert await disk.read_range(entry, 0, 1) == b"c"


async def test_store_without_holders_is_not_writable(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite3") as store, (files := FileStore(store)).hold_files():
        assert not await files.is_writable()
        assert await files.purge_files()
