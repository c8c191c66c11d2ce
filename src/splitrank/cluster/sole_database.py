"""The integrity of a database that no other node has a copy of: SQLite's, or that of a group's only voter."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import NoReturn

from splitrank.cluster.children import get_metrics_directory
from splitrank.cluster.etcd.raft_log import is_raft_file_valid
from splitrank.cluster.sectors import find_corrupt_file
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.files.disk_guard import DiskGuard
from splitrank.membership.connections import get_sqlite_path
from splitrank.store.etcd import has_corrupt_record
from splitrank.store.etcd_client import MemberConnection
from splitrank.store.interface import CorruptRecordError
from splitrank.store.sqlite import SqliteStore, is_corruption_error

_FIRST_CHECK_SECONDS = 10.0

logger = logging.getLogger(__name__)


def list_database_problems(config: NodeConfig) -> list[str]:
    """Return what the last checks of this node's supervisor found."""
    with contextlib.suppress(OSError):
        return [path.read_text() for path in sorted(get_metrics_directory(config).glob("damaged-group-*"))]
    return []


def record_database_problem(config: NodeConfig, group_index: int, problem: str) -> None:
    """The record is in memory, because the disk is failing. An empty `problem` deletes it."""
    path = get_metrics_directory(config) / f"damaged-group-{group_index}"
    if problem:
        logger.error("store group %d: %s", group_index, problem)
    with contextlib.suppress(OSError):
        path.write_text(problem) if problem else path.unlink()


async def repair_sectors(
    paths: Iterable[Path], guard: DiskGuard, is_cache_valid: Callable[[Path], Awaitable[bool]]
) -> str:
    """Return the problem that remains, or "". After a wrong read, only the device has a valid copy."""
    for path in paths:
        if not await find_corrupt_file([path], guard):
            continue
        if not await is_cache_valid(path):
            return (
                f"the page cache has a corrupt copy of {path}, which differs from the disk's; "
                "restart this machine, and restore a backup only if the store is still damaged"
            )
        if await find_corrupt_file([path], guard, repairs_sectors=True):
            return (
                f"{path} has a corrupt sector that cannot be rewritten; run `splitrank store backup` before "
                "this machine restarts, and restore it to another disk"
            )
    return ""


async def repair_member_sectors(paths: Iterable[Path], guard: DiskGuard, member: MemberConnection) -> str:
    """Like `repair_sectors`, for the files of the running `member`."""

    async def is_cache_valid(path: Path) -> bool:
        if path.suffix:
            return await guard.run_call(is_raft_file_valid, path)
        return not await has_corrupt_record(member)

    return await repair_sectors(paths, guard, is_cache_valid)


async def _find_corrupt_record(path: Path) -> str:
    try:
        async with SqliteStore(path) as store:
            async for _ in store.read_snapshot():
                pass
    except SplitRankError as error:
        if isinstance(error, CorruptRecordError) or is_corruption_error(error):
            return f"{error}; restore a backup"
    return ""


async def check_sqlite_database(config: NodeConfig) -> NoReturn:
    """Only for a process without a connection, which would lose its locks when the file is closed here."""
    interval_seconds, path = config.store.integrity_check_interval_seconds, get_sqlite_path(config)
    guard = DiskGuard(path.parent)

    async def is_cache_valid(_: Path) -> bool:
        return not await _find_corrupt_record(path)

    await asyncio.sleep(min(interval_seconds, _FIRST_CHECK_SECONDS))
    while True:
        try:
            problem = await repair_sectors([path, path.with_name(f"{path.name}-wal")], guard, is_cache_valid)
            if not problem and await guard.run_call(path.exists):
                problem = await _find_corrupt_record(path)
        except OSError as error:  # The node serves slates without its store.
            problem = f"{path} cannot be read: {error.strerror}"
        record_database_problem(config, 0, problem)
        await asyncio.sleep(interval_seconds)
