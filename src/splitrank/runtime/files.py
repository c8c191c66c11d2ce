"""Crash-safe file replacement, and its detection."""

import contextlib
import math
import os
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path


def get_file_stamp(path: Path) -> tuple[int, int, int] | None:
    """Return a value that changes when `path` is rewritten or replaced, or None if it is absent."""
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_ctime_ns, status.st_size


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_atomically(path: Path, content: bytes, may_replace: Callable[[], bool] = lambda: True) -> None:
    """Durably replace `path`, readable by its owner only. A crash leaves the old or the new content.

    `may_replace` is called once the temporary file exists. If the directory is replaced later, this raises.
    """
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        if may_replace():
            os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


def get_max_table_bytes(path: Path | None) -> float:
    """Return the limit of a table in a node's memory directory, which has only 64 MiB in a container.

    The other files there are mapped, so a full directory would kill their writers with SIGBUS.
    """
    with contextlib.suppress(OSError):
        if path and (total_bytes := shutil.disk_usage(path.parent).total):
            return total_bytes / 8
    return math.inf
