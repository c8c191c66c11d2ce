"""One node as a failure domain. Each fault is a context that repairs on exit, and faults may overlap."""

import asyncio
import contextlib
import os
import shutil
import signal
import struct
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from splitrank.cluster.launcher import LocalNode
from splitrank.runtime.events import wait_for_event
from splitrank.runtime.secrets import SecretFiles
from splitrank.simulation.server_faults.disks import MachineDisks
from splitrank.simulation.server_faults.namespaces import run_command
from splitrank.simulation.server_faults.network import PrivateNetwork

ResultT = TypeVar("ResultT")


class Machine:
    def __init__(self, index: int, node: LocalNode, network: PrivateNetwork | None) -> None:
        self.index = index
        self.node = node
        self.disks: MachineDisks | None = None
        self.is_lost = False
        self.fault_count = self.disk_loss_count = 0
        self._network = network
        self._lock = asyncio.Lock()
        self._stop_count = self._pause_count = 0
        self._clock_offset_seconds = 0.0
        self._clock_path = node.config_path.with_name("clock-offset")
        self.save_topology()

    def save_topology(self) -> None:
        """Update the operator's copy of the node's `topology.json`."""
        topology_path = SecretFiles(self.node.config.secrets_directory).topology
        self.saved_topology = topology_path.read_bytes() if topology_path.exists() else b""

    async def run_command(self, command: Callable[[], Awaitable[ResultT]]) -> ResultT:
        """Run an operator's command. In virtual time, the faults of this machine affect it."""
        return await command()

    def update_command_prefix(self) -> None:
        self.node.command_prefix = (
            *(self._network.get_command_prefix(self.index) if self._network else ()),
            *(self.disks.namespace.command_prefix if self.disks else ()),
        )

    def install_clock_hook(self) -> None:
        self._clock_path.write_bytes(struct.pack("d", 0.0))
        search_path = [str(Path(__file__).with_name("clock_hook")), os.environ.get("PYTHONPATH")]
        self.node.environment["PYTHONPATH"] = os.pathsep.join(filter(None, search_path))
        self.node.environment["SPLITRANK_CLOCK_OFFSET_FILE"] = str(self._clock_path)

    def _get_store_directory(self) -> Path:
        directory = self.node.config.data_directory / "store"
        return self.disks.namespace.resolve_path(directory) if self.disks else directory

    def erase_disk(self) -> None:
        """Keep the data and store directories themselves: removing a mount point would unmount it."""
        store_directory = self._get_store_directory()
        self.disk_loss_count += 1
        for path in [*store_directory.glob("*"), *store_directory.parent.glob("*")]:
            if not path.is_dir():
                path.unlink()
            elif path != store_directory:
                shutil.rmtree(path, ignore_errors=True)  # The operator may be writing to this cache.

    async def start_if_due(self) -> None:
        """Start the node unless a fault holds it down, as a service manager would after any exit."""
        async with self._lock:
            if not (self._stop_count or self.is_lost or self.node.is_running):
                await self.node.kill()
                if self._network:
                    await self._network.connect_machine(self.index)
                self.update_command_prefix()
                await self.node.start()
                if self._pause_count:
                    self.node.send_signal(signal.SIGSTOP)

    @contextlib.asynccontextmanager
    async def keep_stopped(
        self, *, is_graceful: bool = False, is_silent: bool = False, drop_unsynchronized: bool = False
    ) -> AsyncIterator[None]:
        self._stop_count += 1
        try:
            async with self._lock:
                if is_silent and self._network:
                    self.node.send_signal(signal.SIGSTOP)
                    await self._network.disconnect_machine(self.index)
                if drop_unsynchronized and self.disks:
                    await self.disks.stop_delays()
                    self.disks.cut_power()
                await (self.node.stop() if is_graceful else self.node.kill())
                if drop_unsynchronized:
                    await self._drop_unsynchronized_writes()
            yield
        finally:
            self._stop_count -= 1
            await self.start_if_due()

    async def _drop_unsynchronized_writes(self) -> None:
        if self.disks:
            await self.disks.remount()

    async def destroy(self) -> None:
        async with self.keep_stopped(is_silent=True):
            self.is_lost = True

    @contextlib.asynccontextmanager
    async def keep_paused(self) -> AsyncIterator[None]:
        self._pause_count += 1
        self.node.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._pause_count -= 1
            if not self._pause_count:
                self.node.send_signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def keep_disks_full(self) -> AsyncIterator[None]:
        async def fill_repeatedly(disks: MachineDisks) -> None:
            while True:  # Also takes the space that the node frees.
                async with self._lock:
                    await asyncio.to_thread(disks.fill)
                if await wait_for_event(is_repaired, 0.5):
                    async with self._lock:
                        return await asyncio.to_thread(disks.remove_filler)

        is_repaired = asyncio.Event()
        task = asyncio.create_task(fill_repeatedly(self.disks) if self.disks else asyncio.sleep(0))
        try:
            yield
        finally:
            is_repaired.set()
            await task

    def _add_clock_offset(self, seconds: float) -> None:
        self._clock_offset_seconds += seconds
        with self._clock_path.open("r+b") as file:  # In place, because the processes have it mapped.
            file.write(struct.pack("d", self._clock_offset_seconds))

    @contextlib.asynccontextmanager
    async def offset_clock(self, seconds: float) -> AsyncIterator[None]:
        self._add_clock_offset(seconds)
        try:
            yield
        finally:
            self._add_clock_offset(-seconds)

    async def _copy_directory(self, source: Path, destination: Path) -> None:
        destination.mkdir(parents=True, exist_ok=True)
        await run_command("cp", "-a", "--sparse=always", f"{source}/.", destination)
        # Otherwise a later power loss would turn an old disk into a damaged one.
        await run_command("find", destination, "-exec", "sync", "{}", "+")

    @contextlib.asynccontextmanager
    async def roll_back_disk(self) -> AsyncIterator[None]:
        """Copy the store on entry. On exit, restart the node from that copy."""
        copy = self.node.config_path.with_name(f"old-store-{id(asyncio.current_task())}")
        async with self.keep_paused(), self._lock:
            await self._copy_directory(self._get_store_directory(), copy)
        try:
            yield
        finally:
            async with self.keep_stopped(is_silent=True):
                self.erase_disk()
                await self._copy_directory(copy, self._get_store_directory())
            shutil.rmtree(copy)
