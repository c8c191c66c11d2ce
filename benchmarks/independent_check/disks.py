"""Data directories on ext4 images, which can lose power or fill up. They need root and a mount namespace."""

import shutil
import signal
from pathlib import Path

from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.simulation.server_faults.disks import (
    FILLER_NAME,
    fill_file_system,
    format_image,
    shut_down_file_system,
)
from splitrank.simulation.server_faults.namespaces import run_command

_IMAGE_NAME = "data.ext4"


class ImageNode(LocalNode):
    """It moves its data directory to the image at its first start."""

    def __init__(self, config_path: Path) -> None:
        super().__init__(config_path)
        self._image_path = config_path.with_name(_IMAGE_NAME)
        self._device: int | None = None  # Faults act only on it, because they affect a whole file system.

    async def start(self) -> None:
        if not self._image_path.exists():
            (directory := self.config.data_directory).mkdir(0o700, exist_ok=True)
            initial_directory = directory.rename(directory.with_name("initial-data"))
            directory.mkdir()
            await format_image(self._image_path)
            await self._mount_image()
            await run_command("cp", "--archive", "--no-target-directory", initial_directory, directory)
            await run_command("sync", "--file-system", directory)
            shutil.rmtree(initial_directory)
        await super().start()

    async def _mount_image(self) -> None:
        """It gets a new loop device, because a command may still hold a file of the previous mount."""
        loop_device = (await run_command("losetup", "--find", "--show", self._image_path)).strip()
        try:
            await run_command("mount", "-o", "noinit_itable", loop_device, self.config.data_directory)
        finally:
            await run_command("losetup", "--detach", loop_device)  # That takes effect at the unmount.
        self._device = self.config.data_directory.stat().st_dev

    def cut_power(self) -> None:
        """Stop the processes, and lose their unsynchronized writes. Call `restore_power` next."""
        self.send_signal(signal.SIGSTOP)
        shut_down_file_system(self.config.data_directory, self._device)

    async def restore_power(self) -> None:
        await self.kill()
        await run_command("umount", "--lazy", self.config.data_directory)
        await self._mount_image()

    def fill_disk(self) -> None:
        fill_file_system(self.config.data_directory, self._device)

    def free_disk(self) -> None:
        (self.config.data_directory / FILLER_NAME).unlink(missing_ok=True)


class ImageCluster(LocalCluster):
    node_type = ImageNode


async def unmount_images(directory: Path) -> None:
    """Also those of the nodes that were lost."""
    for image_path in directory.rglob(_IMAGE_NAME):
        if (data_directory := image_path.with_name("data")).is_mount():
            await run_command("umount", "--lazy", data_directory)
