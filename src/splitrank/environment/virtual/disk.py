"""A host's disk: real files, and a record of what has not been synchronized."""

import errno
import os
import shutil
from io import FileIO
from pathlib import Path
from random import Random
from typing import NamedTuple

from splitrank.environment.disk import Disk

_FREE_BYTES = 1 << 40


class _NameChange(NamedTuple):
    """Undoing it moves `path` back to `source` or deletes it, and then gives `path` its earlier content."""

    path: Path
    source: Path | None = None
    earlier_content: bytes | None = None


def _read_if_present(path: Path) -> bytes | None:
    return path.read_bytes() if path.is_file() else None


class VirtualDisk(Disk):
    def __init__(self) -> None:
        self.free_bytes = _FREE_BYTES  # What the file system reports.
        self.writable_bytes = _FREE_BYTES  # Until a write fails, as when another program fills the disk.
        self.sync_seconds = self.read_seconds = 0.0
        self.device_contents: dict[
            Path, bytes
        ] = {}  # Of corrupt files, which only the page cache has intact.
        self._delay_seconds = 0.0
        self._durable_lengths: dict[Path, int] = {}  # Of the files that have unsynchronized content.
        self._name_changes: list[_NameChange] = []  # The unsynchronized ones, in order.

    def take_delay(self) -> float:
        """Return the time that the calls since the last `take_delay` would have taken."""
        delay_seconds, self._delay_seconds = self._delay_seconds, 0.0
        return delay_seconds

    def end_faults(self) -> None:
        self.free_bytes = self.writable_bytes = _FREE_BYTES
        self.sync_seconds = self.read_seconds = 0.0

    def is_durable(self, path: Path) -> bool:
        changed_paths = (change.path for change in self._name_changes)
        return path not in self._durable_lengths and not any(map(path.is_relative_to, changed_paths))

    def forget_changes(self) -> None:
        self.device_contents.clear()
        self._durable_lengths.clear()
        self._name_changes.clear()

    def lose_power(self, rng: Random) -> None:
        """Keep, drop or tear each unsynchronized change, independently."""
        for path, device_content in self.device_contents.items():
            if path.exists():
                path.unlink()  # A process of the simulation may still have mapped the file.
                path.write_bytes(device_content)
        for path, durable_length in self._durable_lengths.items():
            if (content := _read_if_present(path)) is not None and rng.random() < 0.75:
                kept_content = content[: rng.randint(min(durable_length, len(content)), len(content))]
                path.write_bytes(kept_content.ljust(rng.choice((0, len(content))), b"\0"))
        for path, source, earlier_content in reversed(self._name_changes):
            if rng.random() < 0.5 or not path.parent.is_dir():
                continue
            if path.is_dir():
                shutil.rmtree(path)
            elif path.exists():
                path.replace(source) if source else path.unlink()
            if earlier_content is not None:
                path.write_bytes(earlier_content)
        self.forget_changes()

    def open_file(self, path: Path) -> FileIO:
        self._delay_seconds = max(self._delay_seconds, self.read_seconds)
        return super().open_file(path)

    def read_uncached(self, path: Path, offset: int, length: int) -> bytes:
        if path in self.device_contents:
            return self.device_contents[path][offset : offset + length]
        with self.open_file(path) as file:
            return os.pread(file.fileno(), length, offset)

    def create_directory(self, path: Path) -> None:
        is_new = not path.exists()
        super().create_directory(path)
        if is_new:  # Only the last level, because other files, which are not modelled, share the parents.
            self._name_changes.append(_NameChange(path))

    def create_file(self, path: Path) -> None:
        super().create_file(path)
        self._name_changes.append(_NameChange(path))

    def append_bytes(self, path: Path, content: bytes | bytearray | memoryview) -> None:
        self._durable_lengths.setdefault(path, path.stat().st_size)
        written_content = content[: self.writable_bytes]
        super().append_bytes(path, written_content)
        self.writable_bytes -= len(written_content)
        if len(written_content) < len(content):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def sync_path(self, path: Path) -> None:
        path.stat()
        self._delay_seconds += self.sync_seconds
        self._durable_lengths.pop(path, None)
        self._name_changes = [change for change in self._name_changes if change.path.parent != path]

    def rename_file(self, source: Path, destination: Path) -> None:
        earlier_content = _read_if_present(destination)
        super().rename_file(source, destination)
        earlier_content = self.device_contents.pop(destination, earlier_content)
        self._name_changes.append(_NameChange(destination, source, earlier_content))
        self._durable_lengths.pop(destination, None)
        if source in self._durable_lengths:
            self._durable_lengths[destination] = self._durable_lengths.pop(source)

    def delete_file(self, path: Path) -> None:
        if (content := _read_if_present(path)) is not None:
            super().delete_file(path)
            content = self.device_contents.pop(path, content)
            self._name_changes.append(_NameChange(path, None, content))
            self._durable_lengths.pop(path, None)

    def get_free_bytes(self, path: Path) -> int:
        return self.free_bytes
