"""Temporary directories beside a command's output, which the next run deletes if the command was killed."""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

_PREFIX = ".splitrank-staging-"


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def create_staging_directory(parent: Path) -> Iterator[Path]:
    for directory in parent.glob(f"{_PREFIX}*"):
        # A directory is locked before it gets its first file.
        with contextlib.suppress(OSError):
            if any(directory.iterdir()):
                with _lock_directory(directory):
                    shutil.rmtree(directory)
    with tempfile.TemporaryDirectory(dir=parent, prefix=_PREFIX) as name, _lock_directory(Path(name)):
        yield Path(name)
