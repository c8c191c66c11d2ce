"""The calls on a disk. A simulation replaces them, to model power losses, stalls and corrupt sectors."""

import errno
import mmap
import os
import shutil
from io import FileIO
from pathlib import Path

_DIRECT_ALIGNMENT_BYTES = 4096


def _read_aligned(path: Path, flags: int, offset: int, length: int) -> bytes:
    skipped_bytes = offset % _DIRECT_ALIGNMENT_BYTES
    buffer_bytes = -(-max(skipped_bytes + length, 1) // _DIRECT_ALIGNMENT_BYTES) * _DIRECT_ALIGNMENT_BYTES
    descriptor = os.open(path, os.O_RDONLY | flags)
    try:
        with mmap.mmap(-1, buffer_bytes) as buffer:  # Shared, so a concurrent fork cannot corrupt the read.
            byte_count = os.preadv(descriptor, [buffer], offset - skipped_bytes)
            return buffer[skipped_bytes : min(skipped_bytes + length, byte_count)]
    finally:
        os.close(descriptor)


class Disk:
    def open_file(self, path: Path) -> FileIO:
        return path.open("rb", buffering=0)

    def read_uncached(self, path: Path, offset: int, length: int) -> bytes:
        """Read the device. The page cache stays as it is, because it may have the only valid copy."""
        try:
            return _read_aligned(path, getattr(os, "O_DIRECT", 0), offset, length)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            return _read_aligned(path, 0, offset, length)  # A file system without direct I/O, such as tmpfs.

    def create_directory(self, path: Path) -> None:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)

    def create_file(self, path: Path) -> None:
        path.touch(0o600, exist_ok=False)

    def append_bytes(self, path: Path, content: bytes | bytearray | memoryview) -> None:
        """Raise FileNotFoundError if `path` has been deleted."""
        with open(os.open(path, os.O_WRONLY | os.O_APPEND), "wb") as file:
            file.write(content)

    def sync_path(self, path: Path) -> None:
        """Make the content of a file, or the names in a directory, durable."""
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def rename_file(self, source: Path, destination: Path) -> None:
        source.replace(destination)

    def delete_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)

    def get_free_bytes(self, path: Path) -> int:
        return shutil.disk_usage(path).free
