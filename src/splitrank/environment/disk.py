"""The calls that change a disk. A simulation replaces them, to know what a power loss would undo."""

import os
import shutil
from pathlib import Path


class Disk:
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
