"""What the scrubber reports."""

import asyncio

import pytest

from fixtures.waiting import wait_until
from splitrank.files.client import FileStore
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
