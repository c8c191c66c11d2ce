"""A machine's data directory on file systems of its own: ext4 images in a private mount namespace."""

import asyncio
import contextlib
import fcntl
import os
import struct
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from splitrank.simulation.server_faults.namespaces import (
    FaultNotExercisedError,
    Namespace,
    close_input,
    run_command,
)

_IMAGE_BYTES = 32 << 30  # The image is a sparse file.
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_NO_LOG_FLUSH = struct.pack("I", 2)
FILLER_NAME = "filler"
# Freezes the directory $0, if it is on the device $1, for $2 seconds at a time until standard input closes.
_FREEZE_LOOP = """
cd "$0" && [ "$(stat -c %d .)" = "$1" ] || exit
while fsfreeze -f .; do read -t "$2"; status=$?; fsfreeze -u .; ((status > 128)) || exit; done
"""


async def format_image(image: Path) -> None:
    with image.open("wb") as file:
        file.truncate(_IMAGE_BYTES)
    await run_command("mkfs.ext4", "-q", "-m0", "-N65536", "-Jsize=16", "-Elazy_journal_init=1", image)


@contextlib.contextmanager
def _open_file_system(directory: Path, device: int | None) -> Iterator[int]:
    """Yield a descriptor of the image `device`, mounted at `directory`. Every fault acts through one.

    A shutdown or a freeze affects the whole file system that holds a path, so on a directory that is no
    longer a mount point it would affect the host's.
    """
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        if os.fstat(descriptor).st_dev != device:
            raise FaultNotExercisedError(f"{directory} is no longer on the harness's own image")
        yield descriptor
    finally:
        os.close(descriptor)


def shut_down_file_system(directory: Path, device: int | None) -> None:
    """Stop it without writing its journal or page cache. Every later write fails."""
    with _open_file_system(directory, device) as descriptor:
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, _EXT4_NO_LOG_FLUSH)


def fill_file_system(directory: Path, device: int | None) -> None:
    with _open_file_system(directory, device) as descriptor, contextlib.suppress(OSError):
        filler = os.open(FILLER_NAME, os.O_WRONLY | os.O_CREAT, dir_fd=descriptor)
        with open(filler, "wb"):
            os.posix_fallocate(filler, 0, _IMAGE_BYTES)  # Allocates all that is free, then fails.


class MachineDisks:
    """The store has a second file system, so that slowing it does not block writes to mapped files."""

    def __init__(self, namespace: Namespace, data_directory: Path) -> None:
        self.namespace = namespace
        self._store_directory = data_directory / "store"
        self._freezers: list[asyncio.subprocess.Process] = []
        self._devices: dict[Path, int] = {}
        self._images = {
            directory: data_directory.with_name(f"{directory.name}.ext4")
            for directory in (data_directory, self._store_directory)
        }

    async def create(self) -> None:
        for image in self._images.values():
            await format_image(image)
        await self._mount()

    async def _mount(self) -> None:
        for directory, image in self._images.items():
            self.namespace.resolve_path(directory).mkdir(exist_ok=True)
            await self.namespace.run_command("mount", "-o", "loop,noinit_itable", image, directory)
            self._devices[directory] = self.namespace.resolve_path(directory).stat().st_dev

    def cut_power(self) -> None:
        for directory in reversed(self._images):
            shut_down_file_system(self.namespace.resolve_path(directory), self._devices.get(directory))

    async def remount(self) -> None:
        self._devices.clear()
        await self.namespace.run_command("umount", *reversed(self._images))
        await self._mount()

    def fill(self) -> None:
        for directory in self._images:
            fill_file_system(self.namespace.resolve_path(directory), self._devices.get(directory))

    def remove_filler(self) -> None:
        for directory in self._images:
            self.namespace.resolve_path(directory / FILLER_NAME).unlink(missing_ok=True)

    @contextlib.asynccontextmanager
    async def delay_writes(self, delay_seconds: float) -> AsyncIterator[None]:
        arguments = (
            self._store_directory,
            self._devices.get(self._store_directory),
            f"{max(delay_seconds, 0.001):.3f}",
        )
        process = await self.namespace.start_command("bash", "-c", _FREEZE_LOOP, *arguments)
        self._freezers.append(process)
        try:
            yield
        finally:
            await close_input(process)

    async def stop_delays(self) -> None:
        while self._freezers:
            await close_input(self._freezers.pop())

    async def close(self) -> None:
        await self.namespace.close()
        for image in self._images.values():
            image.unlink(missing_ok=True)
