"""A single node reads and repairs a file with a damaged sector."""

import errno
import os
from random import Random

import pytest

from fixtures.seeds import list_seeds
from splitrank.files.client import FileStore
from splitrank.files.format import PAGE_BYTES, read_local_file
from splitrank.files.holders import PART_BYTES, FileLostError
from splitrank.files.local import attach_local_holder
from splitrank.files.maintenance import FileHolder
from splitrank.store.sqlite import SqliteStore

pytestmark = pytest.mark.virtual_time


@pytest.fixture
async def store(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        yield attach_local_holder(store, tmp_path / "files")


def invert_pages(path, first_page, page_count=1):
    with path.open("r+b") as file:
        content = os.pread(file.fileno(), page_count * PAGE_BYTES, first_page * PAGE_BYTES)
        os.pwrite(file.fileno(), bytes(byte ^ 0xFF for byte in content), first_page * PAGE_BYTES)


@pytest.mark.parametrize("size", [1, PAGE_BYTES, 17 * PAGE_BYTES + 5, PART_BYTES, 2 * PART_BYTES + 4097])
@pytest.mark.parametrize("seed", list_seeds(1))
async def test_any_one_damaged_page_is_read_and_repaired(store, tmp_path, seed, size):
    rng, files = Random(seed), FileStore(store)
    entry = await files.put_file("a", content := rng.randbytes(size))
    original = (path := files.get_local_path(entry)).read_bytes()
    page_count, content_page_count = -(-len(original) // PAGE_BYTES), -(-size // PAGE_BYTES)
    edges = {0, content_page_count - 1, content_page_count, page_count - 2, page_count - 1}
    for page in sorted({*edges, *rng.choices(range(page_count), k=4)}):
        invert_pages(path, page)
        start, end = sorted(rng.choices(range(size + 1), k=2))
        assert await files.read_range(entry, start, end - start) == content[start:end]
        assert await files.read_file(entry) == content
        assert await FileHolder("this node", store, tmp_path / "files", 3600).find_problem() == ""
        assert path.read_bytes() == original
    assert read_local_file(path).startswith(content)  # As release 0.5.0 reads it.


async def test_run_of_pages_is_rebuilt_and_a_longer_one_is_lost(store):
    files = FileStore(store)
    entry = await files.put_file("a", content := Random(0).randbytes(PART_BYTES))
    invert_pages(files.get_local_path(entry), 40, 16)
    assert await files.read_file(entry) == content
    invert_pages(files.get_local_path(entry), 56)
    with pytest.raises(FileLostError):
        await files.read_file(entry)
    assert await files.read_range(entry, 41 * PAGE_BYTES, 9) == content[41 * PAGE_BYTES :][:9]


async def test_unreadable_sector_is_rebuilt(store, monkeypatch):
    def read_or_fail(descriptor, length, offset):
        if offset <= 3 * PAGE_BYTES < offset + length:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_bytes(descriptor, length, offset)

    files, read_bytes = FileStore(store), os.pread
    entry = await files.put_file("a", content := Random(0).randbytes(40 * PAGE_BYTES))
    monkeypatch.setattr(os, "pread", read_or_fail)
    assert await files.read_file(entry) == content
