"""The store's files in a backup. Their contents follow its SQLite database, in the order of their entries."""

import asyncio
import contextlib
import os
import struct
from collections.abc import Awaitable, Callable, Sequence
from itertools import accumulate
from pathlib import Path
from typing import BinaryIO

from splitrank.errors import SplitRankError
from splitrank.files.client import FileStore
from splitrank.files.entries import ENTRY_PREFIX, ContentHash, FileEntry, decode_entry, scan_prefix
from splitrank.files.format import DamagedFileError
from splitrank.files.holders import CopySource
from splitrank.runtime.events import discard_future
from splitrank.store.interface import StoreReader

_SQLITE_HEADER = struct.Struct(">16xH10xI")  # The size of a page, and the number of pages.
_CONCURRENT_FILE_COUNT = 4  # Hashing, reading and waiting for a disk then overlap.
_PART_BYTES = 1 << 20  # It stays in the processor's cache from its read to its write.
_SYNC_BYTES = 16 << 20  # More unwritten pages would delay the store's own log on the same disk.


async def list_backup_entries(backup: StoreReader) -> list[FileEntry]:
    return [decode_entry(value) async for _, value in scan_prefix(backup, ENTRY_PREFIX)]


def _read_database_bytes(path: Path) -> int:
    with path.open("rb") as file:
        page_bytes, page_count = _SQLITE_HEADER.unpack(file.read(_SQLITE_HEADER.size))
    return int(page_bytes * page_count)


def _has_content(source: BinaryIO, entry: FileEntry, destination: BinaryIO | None = None) -> bool:
    """Return whether `source` continues with the content of `entry`, which is copied to `destination`."""
    content_hash, buffer = ContentHash(), memoryview(bytearray(min(_PART_BYTES, entry.size)))
    for offset in range(0, entry.size, _PART_BYTES):
        part = buffer[: entry.size - offset]
        if source.readinto(part) != len(part):  # type: ignore[attr-defined]
            return False
        content_hash.add_part(part)
        if destination:
            _write_part(destination, part, offset, entry)
    return content_hash.get_digest() == entry.digest


def _write_part(destination: BinaryIO, part: bytes | memoryview, offset: int, entry: FileEntry) -> None:
    destination.write(part)
    if (end := offset + len(part)) == entry.size or end % _SYNC_BYTES == 0:
        destination.flush()
        os.fsync(destination.fileno())


class BackupFiles(CopySource):
    """The contents of `entries` in the backup at `path`, whose database must be complete and closed."""

    def __init__(self, path: Path, entries: Sequence[FileEntry]) -> None:
        self.name, self.entries, self._path = path.name, entries, path
        self.byte_count = sum(entry.size for entry in entries)
        offsets = accumulate((entry.size for entry in entries), initial=_read_database_bytes(path))
        self._offsets = {entry.name: offset for entry, offset in zip(entries, offsets, strict=False)}

    def _open_content(self, entry: FileEntry, mode: str = "rb", offset: int = 0) -> BinaryIO:
        file: BinaryIO = self._path.open(mode)  # type: ignore[assignment]
        file.seek(self._offsets[entry.name] + offset)
        return file

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        """It does not verify the bytes, so call `verify_contents` first."""

        def read_bytes() -> bytes:
            with self._open_content(entry, offset=offset) as file:
                return file.read(length)

        if entry.name not in self._offsets:
            raise DamagedFileError(f"the backup lacks {entry.name}")
        return await asyncio.to_thread(read_bytes)

    async def process_entries(
        self, process_entry: Callable[[FileEntry], Awaitable[None]], report_progress: Callable[[float], None]
    ) -> None:
        remaining_entries, processed_bytes = iter(self.entries), 0

        async def process_remaining_entries() -> None:
            nonlocal processed_bytes
            for entry in remaining_entries:
                await process_entry(entry)
                processed_bytes += entry.size
                report_progress(processed_bytes / max(self.byte_count, 1))

        tasks = [
            asyncio.create_task(process_remaining_entries()) for _ in self.entries[:_CONCURRENT_FILE_COUNT]
        ]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                discard_future(task)

    async def write_content(self, entry: FileEntry, files: FileStore) -> None:
        """Write it durably, from this node's copy if that matches its digest, and otherwise from any."""

        def copy_local_file(local_path: Path) -> bool:
            with (
                self._open_content(entry, "r+b") as destination,
                contextlib.suppress(OSError),  # An error of the destination recurs below.
                local_path.open("rb") as source,
            ):
                return _has_content(source, entry, destination)
            return False

        def write_part(part: bytes, offset: int) -> None:
            with self._open_content(entry, "r+b", offset) as destination:
                _write_part(destination, part, offset, entry)

        local_path = files.get_local_path(entry)
        if local_path is not None and await asyncio.to_thread(copy_local_file, local_path):
            return
        offset = 0
        async for part in files.read_parts(entry):
            await asyncio.to_thread(write_part, part, offset)
            offset += len(part)

    def create_damage_error(self, entry: FileEntry) -> SplitRankError:
        return SplitRankError(
            f"{self._path} is truncated or corrupt in the file {entry.key}; use another backup"
        )

    async def verify_contents(self, report_progress: Callable[[float], None]) -> None:
        def verify_content(entry: FileEntry) -> None:
            with self._open_content(entry) as file:
                if not _has_content(file, entry):
                    raise self.create_damage_error(entry)

        await self.process_entries(lambda entry: asyncio.to_thread(verify_content, entry), report_progress)
