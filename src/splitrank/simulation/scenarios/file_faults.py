"""Faults of the copies of files, and limits that make the small files of a seed count."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from random import Random
from typing import NoReturn

from splitrank.catalog.blobs import BlobStore
from splitrank.environment.virtual.disk import VirtualDisk
from splitrank.errors import SplitRankError
from splitrank.files.format import PAGE_BYTES
from splitrank.files.keeper import read_file_list
from splitrank.files.maintenance import FileHolder
from splitrank.simulation.scenarios.file_invariants import FileChecker, get_copy_path
from splitrank.simulation.server_faults.injector import ServerFaults
from splitrank.simulation.server_faults.machine import Machine
from splitrank.simulation.virtual.machines import get_node_host
from splitrank.store.stores import Stores

_SCRUB_CYCLE_SECONDS = 10.0
_FAULT_SECONDS = (0.5, 3.0, 15.0)

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def override_attribute(owner: object, name: str, value: object) -> Iterator[None]:
    earlier_value = getattr(owner, name)
    setattr(owner, name, value)
    try:
        yield
    finally:
        setattr(owner, name, earlier_value)


def shorten_scrub_cycle() -> contextlib.AbstractContextManager[None]:
    return override_attribute(FileHolder, "max_scrub_cycle_seconds", _SCRUB_CYCLE_SECONDS)


def file_every_blob() -> contextlib.AbstractContextManager[None]:
    return override_attribute(BlobStore, "min_file_bytes", 0)


def damage_copy(rng: Random, path: Path) -> str:
    """Return the kind of damage."""
    content = bytearray(original := path.read_bytes())
    offset = rng.randrange(len(content))
    start = offset - offset % PAGE_BYTES
    page = content[start : start + PAGE_BYTES]
    match kind := rng.choice(("bit", "zeros", "exchange", "truncation", "other file", "deletion")):
        case "zeros":
            content[start : start + PAGE_BYTES] = bytes(len(page))
        case "exchange":
            content[start : start + len(page)], content[: len(page)] = content[: len(page)], page
        case "truncation":
            del content[offset:]
        case "other file":
            content[:] = rng.choice(sorted(path.parent.iterdir())).read_bytes()
    if content == original:
        content[offset] ^= 1 << rng.randrange(8)
    path.unlink()  # A process may have mapped the file, and this one must not get its SIGBUS.
    if kind != "deletion":
        path.write_bytes(content)
    return kind


def damage_sector(rng: Random, disk: VirtualDisk, path: Path) -> str:
    """Flip a bit on the device. The page cache hides that until the machine restarts."""
    content = bytearray(path.read_bytes())
    content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)
    disk.device_contents[path] = bytes(content)
    return "sector"


class FileFaults:
    def __init__(
        self, faults: ServerFaults, stores: Stores, checker: FileChecker, rng: Random, counts: Counter[str]
    ) -> None:
        self._faults, self._stores, self._checker, self._rng, self._counts = (
            faults,
            stores,
            checker,
            rng,
            counts,
        )
        self.spared_names: Collection[str] = ()  # Of the nodes that may become the only survivors.

    def _draw_machine(self, machines: Sequence[Machine]) -> Machine:
        return self._rng.choice([each for each in machines if each.node.config.name not in self.spared_names])

    async def _damage_copies(self) -> Machine:
        """A copy is damaged only while every holder has one, so that a disk may be lost besides."""
        rng, checker = self._rng, self._checker
        group_index = rng.randrange(len(self._stores.groups))
        entries = list((await read_file_list(self._stores.groups[group_index])).entries.values())
        machines = checker.list_machines((await checker.read_topology()).groups[group_index])
        target = self._draw_machine(machines)
        for entry in rng.sample(entries, rng.choice((min(len(entries), 1), len(entries)))):
            if all(
                not each.is_lost and checker.has_valid_copy(each, group_index, entry) for each in machines
            ):
                path = get_copy_path(target, group_index, entry)
                checker.damaged_paths[path] = target.disk_loss_count
                disk = get_node_host(target.node).disk
                kind = damage_sector(rng, disk, path) if rng.random() < 0.3 else damage_copy(rng, path)
                logger.info("%s of %s on %s", kind, entry.key, target.node.config.name)
                self._counts["fault damaged_file"] += 1
        return target

    async def _impair_disk(self) -> None:
        """This affects files only: etcd's simulation has its own disk."""
        rng = self._rng
        machine, kind = (
            self._draw_machine(self._faults.machines),
            rng.choice(("full", "filling", "slow", "stalled")),
        )
        disk = get_node_host(machine.node).disk
        logger.info("the disk of %s is %s for files", machine.node.config.name, kind)
        self._counts[f"fault {kind}_file_disk"] += 1
        try:
            if kind == "full":
                disk.free_bytes = 0
            elif kind == "filling":
                disk.writable_bytes = rng.randrange(2 * PAGE_BYTES)
            elif kind == "stalled":
                disk.read_seconds = rng.choice(_FAULT_SECONDS)
            else:
                disk.sync_seconds = rng.choice((0.05, 0.5, 3.0))
            await asyncio.sleep(rng.choice(_FAULT_SECONDS))
        finally:
            disk.end_faults()

    async def inject_faults(self, mean_gap_seconds: float) -> NoReturn:
        while True:
            await asyncio.sleep(self._rng.expovariate(1 / mean_gap_seconds))
            with contextlib.suppress(SplitRankError):
                await self._rng.choice((self._damage_copies, self._impair_disk))()
