"""One node's copies of a group's files. Several processes may use the directory at once."""

import asyncio
import contextlib
import errno
import os
from collections.abc import AsyncIterable, Awaitable, Callable, Iterator
from pathlib import Path

from splitrank.environment import get_environment, get_monotonic_time
from splitrank.files.disk_guard import DiskGuard
from splitrank.files.entries import ContentHash, FileEntry, parse_name
from splitrank.files.format import (
    TEMPORARY_SUFFIX,
    Content,
    DamagedFileError,
    FileWriter,
    get_final_name,
    read_local_range,
)
from splitrank.files.holders import PART_BYTES, CopySource
from splitrank.files.parity import encode_parity, get_protected_length, pad_to_pages, recover_range
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.quota import StoreFullError

_SYNC_INTERVAL_BYTES = 4 * PART_BYTES  # A longer flush would delay the fsync of etcd's log.
_SLOW_SYNC_SECONDS = 0.1
_MAX_YIELD_SECONDS = 1.0
_LOSS_ERROR_NUMBERS = (errno.ENOENT, errno.EIO, errno.EBADMSG)


@contextlib.contextmanager
def _distinguish_damage() -> Iterator[None]:
    try:
        yield
    except DamagedFileError as error:
        if isinstance(cause := error.__cause__, OSError) and cause.errno not in _LOSS_ERROR_NUMBERS:
            raise StoreUnavailableError(str(error)) from cause  # Such as a lack of descriptors.
        raise


class FileDirectory(CopySource):
    name = "this node's disk"

    def __init__(self, path: Path, is_sole_holder: Callable[[], bool] = bool) -> None:
        """While `is_sole_holder` returns True, each new copy gets parity."""
        self.path = path
        self._is_sole_holder = is_sole_holder
        self.guard = DiskGuard(path)
        self._write_sizes: dict[FileWriter, int] = {}  # The final size of each copy that is being written.

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        with _distinguish_damage():
            return await self.guard.run_read(self._read_range, entry, offset, length)

    def _read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        try:
            return read_local_range(self.path / entry.name, offset, length)
        except DamagedFileError:
            if (content := recover_range(self.path / entry.name, entry, offset, length)) is None:
                raise
            return content

    async def verify_copy(self, entry: FileEntry) -> None:
        """Read the whole copy from the device. There is no timeout, because a stall is not damage."""
        content_hash = ContentHash()

        def hash_part(offset: int) -> None:
            length = min(PART_BYTES, entry.size - offset)
            content_hash.add_part(read_local_range(self.path / entry.name, offset, length, is_uncached=True))
            if offset + length == entry.size:  # Any parity follows.
                read_local_range(self.path / entry.name, entry.size, None, is_uncached=True)

        with _distinguish_damage():
            for offset in range(0, max(entry.size, 1), PART_BYTES):
                await self.guard.run_call(hash_part, offset)
        if content_hash.get_digest() != entry.digest:
            raise DamagedFileError(f"{entry.name} does not match its digest")

    async def list_copies(self) -> tuple[set[str], dict[str, FileEntry]]:
        """Return the names of the durable copies, and the file of each copy and temporary file by name."""
        return await self.guard.run_call(self._list_copies)

    def _list_copies(self) -> tuple[set[str], dict[str, FileEntry]]:
        try:
            # One listing can miss both names of a file that is being renamed.
            names = os.listdir(self.path) + os.listdir(self.path)
            get_environment().disk.sync_path(self.path)  # A killed process may have left a rename unsynced.
        except FileNotFoundError:
            names = []
        entries = {
            name: entry
            for name in sorted(set(names))
            if (entry := parse_name(get_final_name(name) if name.endswith(TEMPORARY_SUFFIX) else name))
        }
        return {name for name, entry in entries.items() if name == entry.name}, entries

    async def delete_copies(self, names: list[str]) -> None:
        """Durably delete the copies and temporary files `names`, in that order."""
        await self.guard.run_call(self._delete_copies, names)

    def _delete_copies(self, names: list[str]) -> None:
        disk = get_environment().disk
        for name in names:
            disk.delete_file(self.path / name)
        if names:
            disk.sync_path(self.path)

    def _create_file(self, writer: FileWriter, min_free_bytes: int) -> None:
        disk = get_environment().disk
        disk.create_directory(self.path)
        with os.scandir(self.path) as directory_entries:  # The writer of any copy has done the next step.
            has_copy = any(parse_name(each.name) for each in directory_entries)
        if not has_copy:
            for parent in self.path.parents[:3]:  # Up to the data directory. Any of them may be new.
                disk.sync_path(parent)
        if (free_bytes := disk.get_free_bytes(self.path)) < min_free_bytes:
            raise StoreFullError(f"{self.path} has {free_bytes:,} free bytes, and needs {min_free_bytes:,}")
        writer.create_file()

    async def write_copy(
        self,
        entry: FileEntry,
        parts: AsyncIterable[Content],
        reserved_bytes: int,
        check_entry: Callable[[], Awaitable[None]],
    ) -> None:
        """Return once the verified copy is durable. An earlier copy stays until then.

        Each of `parts` but the last has PART_BYTES.
        `check_entry` runs while the temporary file is empty, so a purge that it precedes finds that file.
        """
        writer, content_hash = FileWriter(self.path / entry.name), ContentHash()
        has_parity, parity_records, received_bytes = self._is_sole_holder(), list[bytes](), 0

        def write_part(part: Content) -> float:
            """Return the duration of the fsync, if one was due."""
            nonlocal received_bytes
            content_hash.add_part(part)
            received_bytes += len(part)
            if has_parity:
                parity_records.append(encode_parity(entry, writer.length, part := pad_to_pages(part)))
            writer.append_part(part)
            start_time = get_monotonic_time()
            # `finish` synchronizes the last part.
            if writer.length % _SYNC_INTERVAL_BYTES == 0 and entry.size - writer.length > PART_BYTES:
                writer.sync_content()
            return get_monotonic_time() - start_time

        def finish_copy() -> None:
            if parity_records:
                writer.append_part(b"".join(parity_records))
            writer.finish(is_durable=True)

        self._write_sizes[writer] = get_protected_length(entry.size) if has_parity else entry.size
        try:
            unwritten_bytes = sum(size - each.length for each, size in self._write_sizes.items())
            await self.guard.run_call(self._create_file, writer, reserved_bytes + unwritten_bytes)
            await check_entry()
            async for part in parts:
                if (sync_seconds := await self.guard.run_call(write_part, part)) > _SLOW_SYNC_SECONDS:
                    await asyncio.sleep(min(sync_seconds, _MAX_YIELD_SECONDS))  # Leaves the disk to etcd.
            if (received_bytes, content_hash.get_digest()) != (entry.size, entry.digest):
                raise StoreUnavailableError(f"the received content does not match the name {entry.name}")
            await self.guard.run_call(finish_copy)
        except BaseException as error:
            await asyncio.shield(self.guard.run_call(writer.discard_file))
            if isinstance(error, OSError):
                is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
                raise (StoreFullError if is_full else StoreUnavailableError)(
                    f"cannot write to {self.path}: {error.strerror or error}"
                ) from error
            raise
        finally:
            del self._write_sizes[writer]
