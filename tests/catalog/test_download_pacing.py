import asyncio
import os

import pytest

from fixtures.waiting import wait_until
from splitrank.catalog import blobs
from splitrank.catalog.blobs import BlobStore
from splitrank.store.sqlite import SqliteStore


@pytest.mark.parametrize(("bytes_per_second", "expected_seconds"), [(1 << 20, 2), (1, 10)])
async def test_paced_download_follows_the_rate_up_to_a_time_limit(
    bytes_per_second, expected_seconds, tmp_path, monkeypatch
):
    content, delays = os.urandom(4 << 20), []

    async def record_delay(seconds):
        delays.append(seconds)

    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        reference = await BlobStore(store, tmp_path / "writer").put_blob(content)
        with monkeypatch.context() as patch:
            patch.setattr(BlobStore, "_download_rate", None)  # Restored after the test.
            patch.setattr(blobs, "_PACED_BYTES_PER_CORE_SECOND", bytes_per_second)
            patch.setattr(blobs, "get_core_count", lambda: 2)
            patch.setattr(asyncio, "sleep", record_delay)
            BlobStore.pace_downloads()
            assert await BlobStore(store, tmp_path / "reader").get_blob(reference) == content
    assert 0.8 * expected_seconds < sum(delays) <= expected_seconds


@pytest.mark.parametrize("urgent_index", [0, 1], ids=["downloader", "waiter"])
async def test_urgent_reader_ends_the_pacing_of_a_shared_download(urgent_index, tmp_path, monkeypatch):
    content, delays, may_continue, sleep = os.urandom(4 << 20), [], asyncio.Event(), asyncio.sleep

    async def record_delay(seconds):
        if seconds < 1000:
            return await sleep(seconds)
        delays.append(seconds)
        return await may_continue.wait()

    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        reference = await BlobStore(store, tmp_path / "writer").put_blob(content)
        monkeypatch.setattr(BlobStore, "_download_rate", 1)
        monkeypatch.setattr(blobs, "_MAX_PACING_SECONDS", 1e9)
        monkeypatch.setattr(asyncio, "sleep", record_delay)
        readers = [BlobStore(store, tmp_path / "node") for _ in range(2)]
        downloads = [asyncio.create_task(readers[0].get_blob(reference))]
        await wait_until(lambda: delays)
        downloads.append(asyncio.create_task(readers[1].get_blob(reference)))
        readers[urgent_index].is_urgent = True
        await wait_until(lambda: not urgent_index or any(tmp_path.glob("node/*.urgent")))
        may_continue.set()
        assert await asyncio.gather(*downloads) == [content] * 2
    assert len(delays) == 1
