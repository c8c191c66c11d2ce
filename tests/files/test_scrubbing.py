"""What the scrubber reports."""

import asyncio

import pytest

from fixtures.waiting import wait_until
from splitrank.files.client import FileStore
from splitrank.files.entries import get_entry_range
from splitrank.files.local import attach_local_holder
from splitrank.files.maintenance import FileHolder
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
