"""What the holders of a group without a quorum know about its files. `store resume` depends on it."""

import asyncio
import contextlib
import math
from collections.abc import Collection
from pathlib import Path

import msgspec

from splitrank.environment import get_environment, get_monotonic_time, get_unix_time
from splitrank.files.disk_guard import DiskGuard
from splitrank.files.format import TEMPORARY_SUFFIX, DamagedFileError, read_local_file, write_local_file


class SavedList(msgspec.Struct, frozen=True):
    saved_at: float = 0.0  # Unix time.
    names: tuple[str, ...] = ()


class FileInventory(msgspec.Struct, frozen=True):
    saved_list: SavedList
    verified_names: frozenset[str]
    unverified_names: frozenset[str]  # Copies that the holder has yet to read.


def list_unconfirmed_names(inventories: Collection[FileInventory]) -> set[str]:
    """Return the files in the latest of the saved lists of which no holder has a verified copy."""
    latest = max(
        (each.saved_list for each in inventories), key=lambda each: each.saved_at, default=SavedList()
    )
    return set(latest.names).difference(*(each.verified_names for each in inventories))


class SavedListFile:
    """The names of the listed files, as a holder last read them."""

    def __init__(self, path: Path, guard: DiskGuard) -> None:
        self._path, self._guard = path, guard
        self._saved_names: tuple[str, ...] | None = None
        self._read_time = -math.inf
        self._lock = asyncio.Lock()

    def _replace_file(self, saved_list: SavedList) -> bool:
        """A full disk must still delete copies, which an outdated list would then report as lost."""
        disk = get_environment().disk
        with contextlib.suppress(OSError):
            for path in self._path.parent.glob(f"{self._path.name}.*{TEMPORARY_SUFFIX}"):  # Of a crash.
                disk.delete_file(path)
            write_local_file(self._path, msgspec.msgpack.encode(saved_list), is_durable=True)
            return True
        disk.delete_file(self._path)
        return False

    async def save_names(self, names: Collection[str], read_time: float) -> None:
        """`read_time` is the monotonic time at which the read of `names` began."""
        async with self._lock:
            if read_time < self._read_time:
                return
            self._read_time = read_time
            if (names := tuple(sorted(names))) != self._saved_names:
                saved_list = SavedList(get_unix_time() - (get_monotonic_time() - read_time), names)
                is_saved = await self._guard.run_call(self._replace_file, saved_list)
                self._saved_names = names if is_saved else None

    def forget_names(self) -> None:
        """Make the next `save_names` write, because the disk may have lost the file."""
        self._saved_names = None

    async def load_list(self) -> SavedList:
        with contextlib.suppress(DamagedFileError):
            content = await self._guard.run_read(read_local_file, self._path)
            return msgspec.msgpack.decode(content, type=SavedList)
        return SavedList()
