"""A backup holds the store's files, and a restore lists them again."""

import os
import random
import shutil

import pytest

from fixtures.aggregation import erase_stores, intercept_stores
from fixtures.cluster import create_items
from fixtures.seeds import list_seeds
from splitrank.access.revocations import record_erasures
from splitrank.admin import backup_files
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator, open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.files.client import FileStore
from splitrank.files.entries import get_entry_range
from splitrank.files.holders import PART_BYTES
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.sqlite import SqliteStore

pytestmark = pytest.mark.virtual_time


def ignore_progress(stage, fraction):
    pass


@pytest.fixture
async def operator(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(create_items())
        yield operator


@pytest.fixture
async def new_operator(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as operator:
        yield operator


def intercept_operator(operator, intercept):
    stores = intercept_stores(operator.stores, intercept)
    stores.control.file_holders = operator.stores.control.file_holders
    return Operator(operator.config, stores)


async def put_files(operator, sizes, prefix="test/"):
    """Return the content and the metadata of each key."""
    files = FileStore(operator.stores.control)
    expected = {f"{prefix}{index}": (os.urandom(size), b"%d" % index) for index, size in enumerate(sizes)}
    for key, (content, metadata) in expected.items():
        await files.put_file(key, content, metadata=metadata)
    return expected


async def read_files(operator):
    files = FileStore(operator.stores.control)
    entries = await files.list_entries("test/", "test0", 1000)
    return {entry.key: (await files.read_file(entry), entry.metadata) for entry in entries}


@pytest.mark.parametrize("seed", list_seeds(3))
async def test_restore_returns_every_file(operator, new_operator, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(backup_files, "_SYNC_BYTES", PART_BYTES)
    rng = random.Random(seed)
    sizes = [rng.choice((0, 1, 4096, PART_BYTES, 2 * PART_BYTES)) + rng.choice((0, 5)) for _ in range(12)]
    expected = await put_files(operator, sizes)
    summary = await create_backup(operator, tmp_path / "backup", ignore_progress)
    assert summary.byte_count > sum(sizes)
    await restore_backup(new_operator, tmp_path / "backup", ignore_progress)
    assert await read_files(new_operator) == expected
    await create_backup(new_operator, tmp_path / "second", ignore_progress)
    await erase_stores(operator.stores)
    await restore_backup(operator, tmp_path / "second", ignore_progress)
    assert await read_files(operator) == expected


async def test_backup_keeps_a_file_that_is_deleted_after_its_snapshot(operator, new_operator, tmp_path):
    control, purge_results = operator.stores.control, []

    async def delete_after_snapshot(name, keywords, call):
        result = await call()
        if name == "read_snapshot" and not result:
            await control.commit(expected={}, puts={}, deleted_ranges=[get_entry_range("test/", "test0")])
            purge_results.append(await FileStore(control).purge_files())
        return result

    expected = await put_files(operator, [100, 200])
    await create_backup(
        intercept_operator(operator, delete_after_snapshot), tmp_path / "backup", ignore_progress
    )
    assert purge_results == [False] and await FileStore(control).purge_files()
    await restore_backup(new_operator, tmp_path / "backup", ignore_progress)
    assert await read_files(new_operator) == expected


async def test_backup_whose_file_an_erasure_has_deleted_names_that_cause(operator, tmp_path):
    async def erase_after_snapshot(name, keywords, call):
        if (result := await call()) is None and name == "read_snapshot":
            await record_erasures(operator.get_access_records(operator.stores), [bytes(16)], 30)
            shutil.rmtree(operator.stores.control.file_holders.local_path)
        return result

    await put_files(operator, [100])
    with pytest.raises(SplitRankError, match="An erasure ran meanwhile"):
        await create_backup(
            intercept_operator(operator, erase_after_snapshot), tmp_path / "backup", ignore_progress
        )


async def test_no_backup_is_written_from_a_corrupt_last_copy(operator, tmp_path):
    await put_files(operator, [100])
    files = FileStore(operator.stores.control)
    path = files.get_local_path(await files.get_entry("test/0"))
    content = path.read_bytes()[:100]
    path.write_bytes(path.read_bytes().replace(content, bytes(10) + content[10:]))  # In its parity too.
    with pytest.raises(SplitRankError, match="valid copy of the file test/0"):
        await create_backup(operator, tmp_path / "backup", ignore_progress)
    assert not (tmp_path / "backup").exists()


@pytest.mark.parametrize("damage", [lambda content: content[:-1], lambda content: content[:-9] + bytes(9)])
async def test_damaged_file_is_refused_before_the_restore_begins(operator, new_operator, tmp_path, damage):
    await put_files(operator, [100, 5000])
    await create_backup(operator, path := tmp_path / "backup", ignore_progress)
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(SplitRankError, match="truncated or corrupt in the file test/1"):
        await restore_backup(new_operator, path, ignore_progress)
    await new_operator.import_catalog(create_items())


async def test_repeated_restore_drops_the_files_of_the_interrupted_one(
    operator, new_operator, tmp_path, monkeypatch
):
    expected = await put_files(operator, [100])
    await create_backup(operator, tmp_path / "first", ignore_progress)
    await put_files(operator, [100], "test/later-")
    await create_backup(operator, tmp_path / "second", ignore_progress)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr("splitrank.admin.backup.start_epoch", lambda *_: 1 / 0)
        await restore_backup(new_operator, tmp_path / "second", ignore_progress)
    await restore_backup(new_operator, tmp_path / "first", ignore_progress)
    assert await read_files(new_operator) == expected


@pytest.mark.parametrize("is_applied", [False, True])
async def test_restore_outlasts_a_failed_listing(operator, new_operator, tmp_path, is_applied):
    failures = [StoreUnavailableError("an election")]

    async def fail_once(name, keywords, call):
        if failures and "files/entries/test/0" in keywords.get("puts", ()):
            if is_applied:
                await call()
            raise failures.pop()
        return await call()

    expected = await put_files(operator, [100])
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    await restore_backup(intercept_operator(new_operator, fail_once), tmp_path / "backup", ignore_progress)
    assert not failures and await read_files(new_operator) == expected


async def test_backup_with_files_lacks_the_summary_that_earlier_releases_require(operator, tmp_path):
    await put_files(operator, [100])
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    async with SqliteStore(tmp_path / "backup", is_read_only=True) as backup:
        assert await backup.get_value("backup/summary") is None
