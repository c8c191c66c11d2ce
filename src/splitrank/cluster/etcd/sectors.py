"""Finds corrupt sectors in a running member's files. etcd reads only the page cache, which hides them."""

import errno
import os
from pathlib import Path

from splitrank.cluster.etcd.database import get_database_path
from splitrank.cluster.etcd.raft_log import list_segments
from splitrank.environment import get_environment
from splitrank.files.disk_guard import DiskGuard
from splitrank.files.format import PAGE_BYTES
from splitrank.runtime.files import get_file_stamp

_PART_BYTES = 1 << 20
_CONFIRMATION_COUNT = 3  # One comparison can overlap a write of the page.


def _differs_from_cache(path: Path, offset: int, length: int) -> bool:
    """Return True only if the cached bytes are the same before and after the device is read."""
    with path.open("rb", buffering=0) as file:
        cached = os.pread(file.fileno(), length, offset)
        os.fsync(file.fileno())
        return (
            get_environment().disk.read_uncached(path, offset, length) != cached
            and os.pread(file.fileno(), length, offset) == cached
            and os.path.samestat(os.fstat(file.fileno()), path.stat())
        )


def _is_part_corrupt(path: Path, offset: int) -> bool:
    """A write elsewhere in the part must not hide a difference, so each page is compared on its own."""
    try:
        with path.open("rb", buffering=0) as file:
            cached = os.pread(file.fileno(), _PART_BYTES, offset)
        stored = get_environment().disk.read_uncached(path, offset, _PART_BYTES)
        return cached != stored and any(
            cached[start : start + PAGE_BYTES] != stored[start : start + PAGE_BYTES]
            and all(_differs_from_cache(path, offset + start, PAGE_BYTES) for _ in range(_CONFIRMATION_COUNT))
            for start in range(0, len(cached), PAGE_BYTES)
        )
    except OSError as error:
        return error.errno in (errno.EIO, errno.EBADMSG)  # etcd may have deleted the file.


def _measure_files(member_directory: Path) -> dict[Path, int]:
    database_path = get_database_path(member_directory)
    paths = [
        database_path,
        *sorted(database_path.parent.glob("*.snap"))[-1:],
        *list_segments(member_directory),
    ]
    return {path: stamp[-1] for path in paths if (stamp := get_file_stamp(path))}


async def find_corrupt_file(member_directory: Path, guard: DiskGuard) -> Path | None:
    """A corrupt page that was not cached is afterwards, so the comparison of the members' copies finds it."""
    for path, byte_count in (await guard.run_call(_measure_files, member_directory)).items():
        for offset in range(0, byte_count, _PART_BYTES):
            if await guard.run_call(_is_part_corrupt, path, offset):
                return path
    return None
