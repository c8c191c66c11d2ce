import asyncio
import os

import pytest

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
            patch.setattr(blobs, "get_available_cores", lambda: [0, 1])
            patch.setattr(asyncio, "sleep", record_delay)
            BlobStore.pace_downloads()
            assert await BlobStore(store, tmp_path / "reader").get_blob(reference) == content
    assert 0.8 * expected_seconds < sum(delays) <= expected_seconds
