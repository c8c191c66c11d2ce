"""The layout of a checksummed file: its content from offset 0, a CRC-32C for each page, and a footer.

Each checksum is seeded with the file's name and the page's number, so a misplaced or zeroed page fails.
"""

import contextlib
import os
import struct
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Self

import google_crc32c

from splitrank.environment import get_environment, get_random
from splitrank.errors import SplitRankError

PAGE_BYTES = 4096
TEMPORARY_SUFFIX = ".tmp"
_CHECKSUM_BYTES = 4
_FOOTER = struct.Struct("<Q4s")  # The content's length, and the magic number of format 1.
_MAGIC = b"SRF1"

Content = bytes | bytearray | memoryview


class DamagedFileError(SplitRankError):
    """A copy is absent, unreadable or fails a checksum."""


def get_file_length(content_length: int) -> int:
    return content_length + -(-content_length // PAGE_BYTES) * _CHECKSUM_BYTES + _FOOTER.size


def get_final_name(temporary_name: str) -> str:
    return temporary_name.rsplit(".", 2)[0]


def _compute_checksums(name: str, first_page: int, content: Content) -> bytes:
    seed, view = google_crc32c.value(name.encode()), memoryview(content)
    checksums = [
        google_crc32c.extend(seed ^ page, bytes(view[offset : offset + PAGE_BYTES]))
        for page, offset in enumerate(range(0, len(view), PAGE_BYTES), first_page)
    ]
    return struct.pack(f"<{len(checksums)}I", *checksums)


class FileWriter:
    """Writes a temporary file, which `finish` renames to `path`. The end of its context deletes it."""

    def __init__(self, path: Path) -> None:
        self._path, self._disk = path, get_environment().disk
        self._temporary_path = path.with_name(
            f"{path.name}.{get_random().randbytes(4).hex()}{TEMPORARY_SUFFIX}"
        )
        self._page_table = bytearray()
        self.length = 0

    def __enter__(self) -> Self:
        self.create_file()
        return self

    def __exit__(self, *_: object) -> None:
        self.discard_file()

    def create_file(self) -> None:
        self._disk.create_directory(self._path.parent)
        self._disk.create_file(self._temporary_path)

    def discard_file(self) -> None:
        with contextlib.suppress(OSError):
            self._disk.delete_file(self._temporary_path)

    def append_part(self, part: Content) -> None:
        """Every part but the last must consist of whole pages."""
        if self.length % PAGE_BYTES:
            raise ValueError(f"a part must start at a multiple of {PAGE_BYTES}, got offset {self.length}")
        part = memoryview(part).cast("B")
        self._page_table += _compute_checksums(self._path.name, self.length // PAGE_BYTES, part)
        self._disk.append_bytes(self._temporary_path, part)
        self.length += len(part)

    def sync_content(self) -> None:
        self._disk.sync_path(self._temporary_path)

    def finish(self, *, is_durable: bool) -> None:
        self._disk.append_bytes(self._temporary_path, self._page_table + _FOOTER.pack(self.length, _MAGIC))
        if is_durable:
            self.sync_content()
        self._disk.rename_file(self._temporary_path, self._path)
        if is_durable:
            self._disk.sync_path(self._path.parent)


def write_local_file(path: Path, content: Content, *, is_durable: bool = False) -> None:
    """Replace `path`. Without `is_durable`, a power loss may undo that or damage the file."""
    with FileWriter(path) as writer:
        writer.append_part(content)
        writer.finish(is_durable=is_durable)


def _read_pages(
    read_bytes: Callable[[int, int], bytes], name: str, file_length: int, offset: int, length: int | None
) -> bytes:
    """`read_bytes` takes an offset and a length."""
    footer = read_bytes(max(file_length - _FOOTER.size, 0), _FOOTER.size)
    content_length, magic = _FOOTER.unpack(footer.ljust(_FOOTER.size))
    if magic != _MAGIC or get_file_length(content_length) != file_length:
        raise DamagedFileError(f"{name} has {file_length} bytes, which its footer does not confirm")
    end = content_length if length is None else offset + length
    if not 0 <= offset <= end <= content_length:
        raise DamagedFileError(f"{name} has {content_length} bytes of content, and lacks [{offset}, {end})")
    first_page, end_page = offset // PAGE_BYTES, -(-end // PAGE_BYTES)
    start = first_page * PAGE_BYTES
    pages = read_bytes(start, min(end_page * PAGE_BYTES, content_length) - start)
    checksums = read_bytes(
        content_length + first_page * _CHECKSUM_BYTES, (end_page - first_page) * _CHECKSUM_BYTES
    )
    if len(pages) < end - start or _compute_checksums(name, first_page, pages) != checksums:
        raise DamagedFileError(f"{name} fails a checksum in [{offset}, {end})")
    return pages[offset - start : end - start]


def read_local_range(path: Path, offset: int, length: int | None, *, is_uncached: bool = False) -> bytes:
    """Return `length` verified bytes of the content, or with None all from `offset`, which is below 2 GiB."""

    def read_cached(offset: int, length: int) -> bytes:
        return os.pread(file.fileno(), length, offset)

    try:
        with (disk := get_environment().disk).open_file(path) as file:
            read_bytes = partial(disk.read_uncached, path) if is_uncached else read_cached
            return _read_pages(read_bytes, path.name, os.fstat(file.fileno()).st_size, offset, length)
    except OSError as error:
        raise DamagedFileError(f"cannot read {path.name}: {error.strerror}") from error


def read_local_file(path: Path) -> bytes:
    return read_local_range(path, 0, None)
