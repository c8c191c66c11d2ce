"""Finds and repairs corrupt sectors of a running database. Its reads of the page cache hide them."""

import contextlib
import errno
import logging
import mmap
import os
from collections.abc import Iterable
from pathlib import Path

from splitrank.cluster.etcd.database import get_database_path
from splitrank.cluster.etcd.raft_log import list_segments
from splitrank.environment import get_environment
from splitrank.files.disk_guard import DiskGuard
from splitrank.files.format import PAGE_BYTES
from splitrank.runtime.files import get_file_stamp

_PART_BYTES = 1 << 20
_CONFIRMATION_COUNT = 3  # One comparison can overlap a write of the page.
_MADV_POPULATE_WRITE = 23  # Since Linux 5.14.

logger = logging.getLogger(__name__)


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


def _rewrite_part(path: Path, offset: int) -> None:
    """Make the kernel write the cached pages back. No byte is stored, so a concurrent write is not undone."""
    with contextlib.suppress(OSError, ValueError), path.open("r+b", buffering=0) as file:
        length = min(_PART_BYTES, os.fstat(file.fileno()).st_size - offset)
        with mmap.mmap(file.fileno(), length, offset=offset) as pages:
            pages.madvise(_MADV_POPULATE_WRITE)
        os.fsync(file.fileno())


def list_member_files(member_directory: Path) -> list[Path]:
    database_path = get_database_path(member_directory)
    return [
        database_path,
        *sorted(database_path.parent.glob("*.snap"))[-1:],
        *list_segments(member_directory),
    ]


async def find_corrupt_file(
    paths: Iterable[Path], guard: DiskGuard, *, repairs_sectors: bool = False
) -> Path | None:
    """A corrupt page that was not cached is afterwards, so only a check of the records finds it.

    With `repairs_sectors`, return only a file that its cached pages could not repair.
    """
    for path in paths:
        stamp = await guard.run_call(get_file_stamp, path)
        for offset in range(0, stamp[-1] if stamp else 0, _PART_BYTES):
            if not await guard.run_call(_is_part_corrupt, path, offset):
                continue
            if repairs_sectors:
                await guard.run_call(_rewrite_part, path, offset)
            if not repairs_sectors or await guard.run_call(_is_part_corrupt, path, offset):
                return path
            logger.warning("rewrote a corrupt sector of %s from the page cache; check the disk", path)
    return None
