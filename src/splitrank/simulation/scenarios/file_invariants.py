"""The invariants of the store's files, judged from the nodes' disks. See journal/store-at-scale.md."""

import asyncio
import contextlib
import hashlib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NoReturn

from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.errors import SplitRankError
from splitrank.files.client import FileStore
from splitrank.files.entries import FileEntry, parse_name
from splitrank.files.format import DamagedFileError, get_final_name, read_local_file
from splitrank.files.keeper import read_file_list
from splitrank.membership.placement import get_files_directory
from splitrank.membership.topology import Topology, read_topology
from splitrank.runtime.files import get_file_stamp
from splitrank.simulation.scenarios.ledger import Ledger, get_true_time
from splitrank.simulation.server_faults.injector import ServerFaults
from splitrank.simulation.server_faults.machine import Machine
from splitrank.simulation.virtual.machines import get_node_host
from splitrank.store.stores import Stores

_POLL_INTERVAL_SECONDS = 1.0
_HEALING_TIMEOUT_SECONDS = 200.0  # For two cycles of the scrubber, and the expiry of a killed backup's hold.


def get_copy_path(machine: Machine, group_index: int, entry: FileEntry) -> Path:
    return get_files_directory(machine.node.config, group_index) / entry.name


def _has_content(path: Path, entry: FileEntry) -> bool:
    with contextlib.suppress(DamagedFileError):
        return hashlib.sha256(read_local_file(path)[: entry.size]).hexdigest().startswith(entry.digest)
    return False


class FileChecker:
    """A bad disk counts as a copy until its node has reported that it is complete."""

    def __init__(self, faults: ServerFaults, stores: Stores, ledger: Ledger) -> None:
        self._faults, self._stores, self._ledger = faults, stores, ledger
        # By machine and group: the machine's `disk_loss_count` when it last reported to be complete.
        self._rebuilt_loss_counts: dict[tuple[int, int], int] = {}
        self._valid_stamps: dict[Path, object] = {}
        # By a fault, and not yet seen to be repaired. Each has its machine's `disk_loss_count` at that time.
        self.damaged_paths: dict[Path, int] = {}

    def has_valid_copy(self, machine: Machine, group_index: int, entry: FileEntry) -> bool:
        path = get_copy_path(machine, group_index, entry)
        disk = get_node_host(machine.node).disk
        if (
            (stamp := get_file_stamp(path)) is None
            or not disk.is_durable(path)
            or path in disk.device_contents
        ):
            return False
        if self._valid_stamps.get(path) != stamp or path in self.damaged_paths:
            if not _has_content(path, entry):
                return False
            self._valid_stamps[path] = stamp
        self.damaged_paths.pop(path, None)
        return True

    def list_machines(self, names: Iterable[str]) -> list[Machine]:
        return [machine for machine in self._faults.machines if machine.node.config.name in set(names)]

    async def read_topology(self, stores: Stores | None = None) -> Topology:
        """Another process than the harness must pass its own `stores`."""
        return (await read_topology(self._faults.cluster.config, (stores or self._stores).control))[1]

    async def record_rebuilt_disks(self) -> None:
        loss_counts = {machine.node.config.name: machine.disk_loss_count for machine in self._faults.machines}
        for status in await fetch_member_statuses(self._faults.cluster.config):
            for machine in self.list_machines([status.node_name] if status.is_voting else []):
                key, loss_count = (machine.index, status.group_index), loss_counts.get(status.node_name)
                if loss_count is not None and self._rebuilt_loss_counts.get(key) != loss_count:
                    self._rebuilt_loss_counts[key] = loss_count
                    await self._check_rebuilt_disk(machine, status.group_index)

    async def _check_rebuilt_disk(self, machine: Machine, group_index: int) -> None:
        """A copy may be absent, because its file may have been listed after the node's report."""
        if not machine.disk_loss_count:
            return
        corrupt_names = [
            entry.name
            for entry in (await read_file_list(self._stores.groups[group_index])).entries.values()
            if (path := get_copy_path(machine, group_index, entry)).exists()
            and not (_has_content(path, entry) or self._is_copy_excused(machine, group_index, entry))
        ]
        self._ledger.expect(
            "a rebuilt disk has no corrupt copy",
            not corrupt_names,
            f"{machine.node.config.name}: {corrupt_names}",
        )

    def _is_copy_excused(self, machine: Machine, group_index: int, entry: FileEntry) -> bool:
        """A node that reports a replaced disk as complete vouches for every copy on it."""
        path = get_copy_path(machine, group_index, entry)
        return (
            machine.is_lost
            or self._rebuilt_loss_counts.get((machine.index, group_index)) != machine.disk_loss_count
            or self.damaged_paths.get(path) == machine.disk_loss_count
        )

    def list_lacking_names(self, topology: Topology, group_index: int, entry: FileEntry) -> list[str]:
        """Return the nodes that lack a copy, if so many do that no majority has one."""
        names = topology.groups[group_index]
        lacking_names = [
            machine.node.config.name
            for machine in self.list_machines(names)
            if not self.has_valid_copy(machine, group_index, entry)
            and not self._is_copy_excused(machine, group_index, entry)
        ]
        is_majority = 2 * (len(names) - len(lacking_names)) > len(topology.list_active_members(group_index))
        return [] if is_majority else lacking_names

    async def check_entries(
        self, stores: Stores, topology: Topology, group_index: int, entries: Iterable[FileEntry]
    ) -> None:
        """`entries` were listed before this call, and `topology` was read before it."""
        verdicts = [(entry, self.list_lacking_names(topology, group_index, entry)) for entry in entries]
        for entry, lacking_names in verdicts:
            if lacking_names and (
                await FileStore(stores.groups[group_index]).get_entry(entry.key) != entry
                or await self.read_topology(stores) != topology
            ):
                continue
            self._ledger.expect(
                "a majority has each listed file", not lacking_names, f"{lacking_names} lack {entry.name}"
            )

    async def watch_files(self) -> NoReturn:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            with contextlib.suppress(SplitRankError):
                await self.record_rebuilt_disks()
                for group_index, store in enumerate(self._stores.groups):
                    if entries := (await read_file_list(store)).entries.values():
                        await self.check_entries(
                            self._stores, await self.read_topology(), group_index, entries
                        )

    def list_copy_paths(self) -> Iterator[Path]:
        """Yield every file in the directories of the remaining machines."""
        for machine in self._faults.machines:
            for group_index in range(0 if machine.is_lost else len(self._stores.groups)):
                yield from sorted(get_files_directory(machine.node.config, group_index).glob("*"))

    def check_erasures(self, device_ids: Mapping[str, bytes]) -> None:
        """Call this while every holder is complete. `device_ids` are by name."""
        for path in self.list_copy_paths():
            content = path.read_bytes()
            for name in (name for name, device_id in device_ids.items() if device_id in content):
                self._ledger.check_read(
                    "no file names an erased device", f"erased {name}", None, get_true_time()
                )

    async def _list_differences(self) -> list[str]:
        differences, topology = [], await self.read_topology()
        for group_index, store in enumerate(self._stores.groups):
            if not await FileStore(store).purge_files():
                return ["a hold keeps deleted files"]
            file_list = await read_file_list(store)
            for machine in self.list_machines(topology.groups[group_index]):
                name = (config := machine.node.config).name
                differences += [
                    f"{name} lacks {entry.name}"
                    for entry in file_list.entries.values()
                    if not self.has_valid_copy(machine, group_index, entry)
                ]
                for path in sorted(get_files_directory(config, group_index).glob("*")):
                    final_name = path.name if parse_name(path.name) else get_final_name(path.name)
                    if path.name not in file_list.entries and final_name not in file_list.pending:
                        differences.append(f"{name} keeps {path.name}")
        return differences

    async def check_healed(self) -> None:
        """Every holder must come to have exactly the listed files, apart from those that are being sent."""
        deadline = get_true_time() + _HEALING_TIMEOUT_SECONDS
        while (differences := await self._list_differences()) and get_true_time() < deadline:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        self._ledger.expect("holders end with exactly the listed files", not differences, str(differences))
