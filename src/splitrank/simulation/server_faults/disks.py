"""A machine's data directory on file systems of its own: ext4 images in a private mount namespace."""

import contextlib
import fcntl
import os
import struct
from collections.abc import AsyncIterator
from pathlib import Path

from splitrank.simulation.server_faults.namespaces import Namespace, close_input, run_command

_IMAGE_BYTES = 32 << 30  # The image is a sparse file.
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_NO_LOG_FLUSH = struct.pack("I", 2)
_FILLER_NAME = "filler"
# Freezes the file system $0 for $1 seconds at a time, until standard input closes. It always ends thawed.
_FREEZE_LOOP = (
    'while fsfreeze -f "$0"; do read -t "$1"; status=$?; fsfreeze -u "$0"; ((status > 128)) || exit; done'
)


class MachineDisks:
    """The store has a second file system, so that slowing it does not block writes to mapped files."""

    def __init__(self, namespace: Namespace, data_directory: Path) -> None:
        self.namespace = namespace
        self._store_directory = data_directory / "store"
        self._images = {
            directory: data_directory.with_name(f"{directory.name}.ext4")
            for directory in (data_directory, self._store_directory)
        }

    async def create(self) -> None:
        for image in self._images.values():
            with image.open("wb") as file:
                file.truncate(_IMAGE_BYTES)
            await run_command(
                "mkfs.ext4", "-q", "-m0", "-N65536", "-Jsize=16", "-Elazy_journal_init=1", image
            )
        await self._mount()

    async def _mount(self) -> None:
        for directory, image in self._images.items():
            self.namespace.resolve_path(directory).mkdir(exist_ok=True)
            await self.namespace.run_command("mount", "-o", "loop,noinit_itable", image, directory)

    def cut_power(self) -> None:
        """Stop the file systems without writing their journal or page cache. Every later write fails."""
        for directory in reversed(self._images):
            descriptor = os.open(self.namespace.resolve_path(directory), os.O_RDONLY)
            try:
                fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, _EXT4_NO_LOG_FLUSH)
            finally:
                os.close(descriptor)

    async def remount(self) -> None:
        await self.namespace.run_command("umount", *reversed(self._images))
        await self._mount()

    def fill(self) -> None:
        for directory in self._images:
            path = self.namespace.resolve_path(directory / _FILLER_NAME)
            with (
                contextlib.suppress(OSError),
                path.open("ab") as file,
            ):  # Allocates all that is free, then fails.
                os.posix_fallocate(file.fileno(), 0, _IMAGE_BYTES)

    def remove_filler(self) -> None:
        for directory in self._images:
            self.namespace.resolve_path(directory / _FILLER_NAME).unlink(missing_ok=True)

    @contextlib.asynccontextmanager
    async def delay_writes(self, delay_seconds: float) -> AsyncIterator[None]:
        arguments = ("bash", "-c", _FREEZE_LOOP, self._store_directory, f"{max(delay_seconds, 0.001):.3f}")
        process = await self.namespace.start_command(*arguments)
        try:
            yield
        finally:
            await close_input(process)

    async def close(self) -> None:
        await self.namespace.close()
        for image in self._images.values():
            image.unlink(missing_ok=True)
