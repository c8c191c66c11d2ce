"""Copies of blobs in memory that no file system backs, which the processes of a node share.

A mapped file is read again after an eviction, and that read would not be verified. Each process that maps a
copy creates an empty file whose name has its descriptor, so the others can open it through /proc. The kernel
frees a copy with its last mapping. See journal/bug-mapped-blobs-change-after-verification.md.
"""

import mmap
import os
import weakref
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import IO

from splitrank.compilation.memory_files import create_memory_file


class BlobMemory:
    def __init__(
        self, cache_directory: Path, digest: str, size: int, compute_digest: Callable[[mmap.mmap], str]
    ) -> None:
        self._cache_directory, self._digest, self._size = cache_directory, digest, size
        self._compute_digest = compute_digest
        self._name = f"splitrank-blob-{digest}"

    def map_shared_copy(self) -> mmap.mmap | None:
        """Return None unless an accessible process maps a valid copy."""
        for marker_path in self._cache_directory.glob(f"{self._digest}.*.memory"):
            process_id, _, descriptor = marker_path.name.split(".")[1].partition("-")
            path = Path("/proc", process_id, "fd", descriptor)
            with suppress(OSError, ValueError):
                # Both numbers may have been reused for another file.
                if str(path.readlink()).startswith(f"/memfd:{self._name}"):
                    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY), "rb") as memory:
                        if content := self._map_verified(memory):
                            return content
            with suppress(OSError):
                marker_path.unlink()
        return None

    def map_new_copy(self, file: IO[bytes]) -> mmap.mmap | None:
        """Return None, or raise OSError or ValueError, unless `file` starts with the blob."""
        with open(create_memory_file(self._name), "wb", buffering=0) as memory:
            while os.sendfile(memory.fileno(), file.fileno(), None, self._size - memory.tell()):
                pass
            return self._map_verified(memory)

    def _map_verified(self, memory: IO[bytes]) -> mmap.mmap | None:
        content = mmap.mmap(memory.fileno(), self._size, access=mmap.ACCESS_READ)
        if self._compute_digest(content) != self._digest:
            return None
        descriptor = os.dup(memory.fileno())  # `mmap` does not reveal the number of its own duplicate.
        weakref.finalize(content, os.close, descriptor)
        with suppress(OSError):  # The marker only saves memory.
            (self._cache_directory / f"{self._digest}.{os.getpid()}-{descriptor}.memory").touch()
        return content
