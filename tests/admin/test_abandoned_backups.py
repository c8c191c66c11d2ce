"""An erasure ends the holds of a backup that was interrupted, and leaves those of a running one."""

import asyncio

import pytest

from fixtures.virtual_shop import open_shop
from splitrank.environment import get_monotonic_time
from splitrank.files.client import FileStore
from splitrank.files.entries import get_entry_range
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_files_directory
from splitrank.store.interface import StoreUnavailableError
from splitrank.versions.erasure import HeldHistoryError

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


@pytest.mark.parametrize("held_data", ["history", "files"])
async def test_erasure_succeeds_soon_after_a_backup_was_interrupted(tmp_path, monkeypatch, held_data):
    async def refuse_call(*_, **__):
        raise StoreUnavailableError("the backup's process was killed")

    async def hold_data():
        if held_data == "files":
            async with FileStore(backup_store).hold_files():
                await asyncio.Event().wait()
        async for _ in backup_store.read_snapshot():
            await asyncio.Event().wait()

    async with open_shop(tmp_path) as shop, await open_stores(shop.operator.config) as backup_stores:
        store, backup_store = shop.operator.stores.control, backup_stores.control
        entry = await FileStore(store).put_file("erased", b"identifier")
        paths = [get_files_directory(node.config, 0) / entry.name for node in shop.nodes]
        backup = asyncio.create_task(hold_data())
        await asyncio.sleep(1)
        await store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range("erased", "erased\0")])
        monkeypatch.setattr("splitrank.versions.erasure._BACKUP_TIMEOUT_SECONDS", 10)
        for _ in range(2):  # The second attempt would succeed if the first had ended the hold.
            with pytest.raises(HeldHistoryError, match="repeat the erasure"):
                await shop.operator.erase_devices(["phone"])
        assert held_data == "history" or all(path.exists() for path in paths)

        monkeypatch.setattr(backup_store.client, "call_any_member", refuse_call)
        monkeypatch.setattr(backup_store, "commit", refuse_call)
        start_time = get_monotonic_time()
        await shop.operator.erase_devices(["phone"])
        assert get_monotonic_time() < start_time + 20
        assert await store.reclaim_space() and not any(path.exists() for path in paths)
        backup.cancel()
        await asyncio.wait([backup])


async def test_erasure_waits_for_a_running_backup(tmp_path):
    async with open_shop(tmp_path) as shop, await open_stores(shop.operator.config) as backup_stores:
        store = shop.operator.stores.control
        entry = await FileStore(store).put_file("erased", b"identifier")
        paths = [get_files_directory(node.config, 0) / entry.name for node in shop.nodes]
        async with FileStore(backup_stores.control).hold_files():
            async for _ in backup_stores.control.read_snapshot():
                if await FileStore(store).get_entry("erased"):
                    ranges = [get_entry_range("erased", "erased\0")]
                    await store.commit(expected={}, puts={}, deleted_ranges=ranges)
                    erasure = asyncio.create_task(shop.operator.erase_devices(["phone"]))
                    await asyncio.sleep(25)
                assert not erasure.done() and all(path.exists() for path in paths)
        await asyncio.wait_for(erasure, 20)
        assert not any(path.exists() for path in paths)
