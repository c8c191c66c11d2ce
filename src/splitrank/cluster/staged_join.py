"""Replacing the files of a gateway node's last join. A crash or a full disk leaves the old or the new set.

The new files are written to a staging directory, whose name records the progress of their installation.
"""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from splitrank.runtime.files import sync_directory
from splitrank.runtime.secrets import SecretFiles

_WRITING, _COMPLETE, _MOVING = ".join-writing", ".join-complete", ".join-moving"


@contextlib.contextmanager
def stage_join(files: SecretFiles) -> Iterator[SecretFiles]:
    """Yield empty files. Unless the block raises, `install_staged_join` then installs them."""
    files.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    shutil.rmtree(directory := files.directory / _WRITING, ignore_errors=True)
    try:
        directory.mkdir(mode=0o700)
        yield SecretFiles(directory)
        _rename_durably(directory, _COMPLETE)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def install_staged_join(files: SecretFiles, config_path: Path) -> None:
    """Install a complete set, if there is one. It has a file with the name of `config_path`."""
    if (directory := files.directory / _COMPLETE).exists():
        # A machine image may hold the files of another node, cluster or release.
        shutil.rmtree(files.access_directory, ignore_errors=True)
        for pattern in (files.topology.name, "node.*", "gateway.*", "*-credential"):
            for path in files.directory.glob(pattern):
                path.unlink()
        _rename_durably(directory, _MOVING)
    if (directory := files.directory / _MOVING).exists():
        for path in sorted(directory.iterdir()):
            shutil.move(path, config_path if path.name == config_path.name else files.directory / path.name)
        sync_directory(config_path.parent)
        sync_directory(files.directory)
        directory.rmdir()


def _rename_durably(directory: Path, name: str) -> None:
    directory.rename(directory.with_name(name))
    sync_directory(directory.parent)
