"""Copies of a stopped member's files. A reseed edits such a copy, because the files may be the last ones.

Each `directory` argument is an etcd data directory, whose files are in its subdirectory `member`.

The copy replaces the files once etcd has committed on it. If etcd exits on the copy, or a record is corrupt
while another voter could start, the next log is used. A database that is ahead of its log is kept, and new
members get it as a snapshot. A node that rebuilds from a single voter retains its former files until it
votes, if it has room, and `store recover` falls back to them.
"""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

from splitrank.cluster.etcd.database import get_database_path, lower_applied_index, read_applied_index
from splitrank.cluster.etcd.raft_log import (
    raise_commit_index,
    read_raft_log,
    read_snapshot_index,
    truncate_at_index_gap,
)
from splitrank.runtime.files import sync_directory

_STAGING_PREFIX = "staging-"
_ORIGINAL_NAME = "original"  # In a staging directory, from the first rename of `install_staged_copy`.
_SKIPPED_PATTERNS = ("*.tmp", "tmp*", "db.tmp.*", "verified")  # Temporary files, and an inode number.


def measure_member_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in (directory / "member").rglob("*") if path.suffix != ".tmp")


def create_staging_directory(directory: Path) -> Path:
    return Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=directory))


def list_staging_directories(directory: Path) -> list[Path]:
    return sorted(directory.glob(f"{_STAGING_PREFIX}*"))


def stage_reseed(source_directory: Path, staging_directory: Path, *, discards_uncommitted: bool) -> int:
    """Copy a member, and edit the copy for `--force-new-cluster`.

    Return the index that a Raft snapshot must reach before others may join, or 0 if they can replay the log.
    """
    shutil.copytree(
        source_directory / "member",
        staging_directory / "member",
        ignore=shutil.ignore_patterns(*_SKIPPED_PATTERNS),
    )
    truncate_at_index_gap(staging_directory)
    snapshot_index, database_path = (
        read_snapshot_index(staging_directory),
        get_database_path(staging_directory),
    )
    if snapshot_index > read_applied_index(staging_directory):
        with contextlib.suppress(FileNotFoundError):  # etcd would install the received database at its start.
            database_path.with_name(f"{snapshot_index:016x}.snap.db").replace(database_path)
    log, applied_index = read_raft_log(staging_directory), read_applied_index(staging_directory)
    if log is None:
        raise OSError(f"the log in {source_directory} is unreadable")
    last_index = log.position[1]
    # The saved commit index can trail the database, and new members would replay the shorter log.
    raise_commit_index(
        staging_directory, min(last_index, applied_index) if discards_uncommitted else last_index
    )
    if applied_index <= last_index:
        return 0
    # The database holds writes that the log lacks. etcd would skip as many new entries, or panic.
    lower_applied_index(staging_directory, last_index)
    return last_index


def sync_member_files(directory: Path) -> None:
    for parent, _, names in os.walk(directory):
        for name in names:
            with open(Path(parent, name), "rb") as file:
                os.fsync(file.fileno())
        sync_directory(Path(parent))


def install_staged_copy(directory: Path, staging_directory: Path) -> None:
    """Replace the member by the synchronized copy. After a crash, call `undo_partial_installation`."""
    try:
        with contextlib.suppress(FileNotFoundError):
            (directory / "member").rename(staging_directory / _ORIGINAL_NAME)
        sync_directory(staging_directory)
        (staging_directory / "member").rename(directory / "member")
        sync_directory(directory)
    finally:
        undo_partial_installation(directory)


def undo_partial_installation(directory: Path) -> None:
    for staging_directory in list_staging_directories(directory):
        if (staging_directory / _ORIGINAL_NAME).exists() and (staging_directory / "member").exists():
            (staging_directory / _ORIGINAL_NAME).rename(directory / "member")
            sync_directory(directory)


def delete_staging_directories(directory: Path) -> None:
    undo_partial_installation(directory)
    for staging_directory in list_staging_directories(directory):
        sync_directory(directory)  # A completed installation must be durable before the original is deleted.
        shutil.rmtree(staging_directory, ignore_errors=True)
