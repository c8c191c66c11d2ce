"""The cache of blobs only saves downloads, so no writer or reader waits for a disk that hangs."""

import asyncio
import threading
from pathlib import Path

import pytest

from fixtures.catalog import create_item, create_items, open_catalog
from fixtures.waiting import wait_until
from splitrank.catalog.blobs import BlobStore
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.writer import CatalogWriter


@pytest.fixture
def hang_disk(monkeypatch):
    """Return a function that blocks a method of Path in a directory, and returns the blocked paths."""
    may_continue = threading.Event()
    monkeypatch.setattr("splitrank.catalog.blobs.MIN_CACHED_BYTES", 0)
    monkeypatch.setattr("splitrank.catalog.blobs._MAX_INLINE_BYTES", 0)
    monkeypatch.setattr("splitrank.catalog.blobs._CACHE_TIMEOUT_SECONDS", 0.5, raising=False)

    def block_method(directory, method_name):
        call_method, blocked_paths = getattr(Path, method_name), []

        def wait_and_call(path, *arguments, **options):
            if path.is_relative_to(directory) and not may_continue.is_set():
                blocked_paths.append(path)
                may_continue.wait(40)
            return call_method(path, *arguments, **options)

        monkeypatch.setattr(Path, method_name, wait_and_call)
        return blocked_paths

    block_method.resume = may_continue.set
    yield block_method
    may_continue.set()


@pytest.mark.parametrize("method_name", ["write_bytes", "replace", "open", "mkdir"])
async def test_writer_with_a_hung_cache_releases_the_commit_lease(tmp_path, hang_disk, method_name):
    async with open_catalog(tmp_path, create_items(5)) as catalog:
        blocked_paths = hang_disk(tmp_path / "hung", method_name)
        hung_writer = CatalogWriter(catalog.store, tmp_path / "hung")
        recall = asyncio.create_task(hung_writer.set_recalls(["item-0"], is_recalled=True))
        try:
            await wait_until(lambda: blocked_paths)
            async with asyncio.timeout(30):
                await catalog.writer.apply_changes([ItemPatch("item-1", {"price": "1.00"})], [])
                await recall
                await hung_writer.apply_changes([create_item(5)], ["item-2"])
            assert len(blocked_paths) == 1  # Further calls would use up the executor's threads.
        finally:
            hang_disk.resume()
        served = await catalog.get_served_items()
    assert served.keys() == {"item-1", "item-3", "item-4", "item-5"}
    assert served["item-1"].offer.price == "1.00"


async def test_cache_is_used_again_after_the_hung_call_returns(tmp_path, hang_disk):
    async with open_catalog(tmp_path) as catalog:
        hang_disk(directory := tmp_path / "hung", "write_bytes")
        blobs = BlobStore(catalog.store, directory)
        references = [await blobs.put_blob(content) for content in (b"first", b"second")]
        assert [bytes(await blobs.get_blob(each)) for each in references] == [b"first", b"second"]
        assert not list(directory.glob("*.blob"))
        hang_disk.resume()

        async def count_cached_blobs():
            await blobs.get_blob(references[1])
            return len(list(directory.glob("*.blob"))) == 2

        await wait_until(count_cached_blobs)
