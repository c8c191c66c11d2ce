"""The operator's procedures of docs/operator/recovery.md. The first machine is the operator's own."""

import asyncio
import contextlib
import functools
import math
import re
import shutil
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import NoReturn, TypeVar

from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import open_operator
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND
from splitrank.cluster.etcd.recovery import check_recovery_finished, recover_groups
from splitrank.cluster.etcd.resumption import resume_groups
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.cluster.node_changes import remove_store_node
from splitrank.config.node import ConfigError
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.runtime.secrets import SecretFiles
from splitrank.simulation.server_faults.machine import Machine
from splitrank.store.fencing import FencedError
from splitrank.store.interface import StoreUnavailableError
from splitrank.versions.lineage import read_parent

ResultT = TypeVar("ResultT")

_TIMEOUT_SECONDS = 300.0
_RECOVERY_TIMEOUT_SECONDS = 120.0
_MAX_REPETITION_COUNT = 2
_POLL_INTERVAL_SECONDS = 1.0
_MIN_WAITING_SECONDS = 25.0  # The store continues without an absent member after 20 s, if it can.


@dataclass(slots=True)
class FaultRecord:
    kind: str
    node_names: list[str]
    start_time: float  # Unix time.
    end_time: float | None = None  # None until the repair, so forever for a lost machine.
    is_permanent: bool = False
    is_topology_outdated: bool = False  # The saved files of a `secrets_loss` still list a lost majority.

    def get_recovery_seconds(self) -> float:
        """Return how long the cluster has had to recover since the repair, or since a permanent loss."""
        start_time = self.start_time if self.is_permanent else self.end_time
        return 0.0 if start_time is None else get_unix_time() - start_time


def ignore_progress(stage: str, fraction: float) -> None:
    pass


async def retry_while_unavailable(
    action: Callable[[], Awaitable[ResultT]], timeout_seconds: float = _TIMEOUT_SECONDS
) -> ResultT:
    deadline = get_monotonic_time() + timeout_seconds
    while get_monotonic_time() < deadline:
        with contextlib.suppress(StoreUnavailableError, FencedError):
            return await action()
        await asyncio.sleep(0.5)
    return await action()


class Procedures:
    def __init__(
        self,
        cluster: LocalCluster,
        machines: Sequence[Machine],
        create_machine: Callable[[Callable[[str], Awaitable[LocalNode]]], Awaitable[Machine]],
    ) -> None:
        self._cluster, self._machines, self._create_machine = cluster, machines, create_machine

    async def add_store_machine(self, model: Machine, *, is_replacement: bool) -> Machine:
        """The new machine has the cores of `model`. The caller starts it."""
        replaced_node = model.node if is_replacement else None
        machine = await self._create_machine(
            lambda host: self._cluster.add_store_node(host=host, replaced_node=replaced_node)
        )
        machine.node.cores = model.node.cores
        return machine

    async def remove_machine(self, machine: Machine) -> None:
        machine.is_lost |= machine.node.config.is_gateway_node  # So that no fault restarts it in its drain.
        await retry_while_unavailable(lambda: self._cluster.remove_node(machine.node))
        machine.is_lost = True

    async def replace_machines(self, lost_machines: Sequence[Machine]) -> None:
        for machine in lost_machines:
            await (await self.add_store_machine(machine, is_replacement=True)).start_if_due()
        for machine in lost_machines:
            await self.remove_machine(machine)

    async def wait_for_store(self) -> None:
        """Wait until `splitrank store status` succeeds."""
        config, deadline = self._cluster.config, get_monotonic_time() + _TIMEOUT_SECONDS
        while True:
            statuses = await fetch_member_statuses(config)
            try:
                if problems := [each for each in statuses if each.is_leaving or not each.is_voting]:
                    raise SplitRankError(f"the store did not become healthy: {problems}")
                return await check_recovery_finished(config)
            except SplitRankError:
                if get_monotonic_time() > deadline:
                    raise
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _run_command(self, command: Callable[[], Awaitable[ResultT]]) -> ResultT:
        """A command asks to be repeated if it was suspended, or if a fault hit the nodes that it needs."""
        run_attempt = functools.partial(self._machines[0].run_command, command)
        for _ in range(_MAX_REPETITION_COUNT):
            try:
                return await retry_while_unavailable(run_attempt)
            except SplitRankError as error:
                if not re.search("repeat the (command|restore)|start the remaining nodes", str(error)):
                    raise
        return await retry_while_unavailable(run_attempt)

    async def recover_store(self) -> None:
        await self._run_command(lambda: recover_groups(self._cluster.config, _RECOVERY_TIMEOUT_SECONDS))

    async def resume_store(self, lost_names: Sequence[str]) -> None:
        await self._run_command(
            lambda: resume_groups(self._cluster.config, lost_names, _RECOVERY_TIMEOUT_SECONDS)
        )

    async def recover_when_asked(self, records: list[FaultRecord]) -> NoReturn:
        """Run `store recover` if the store keeps asking for it although every remaining machine works."""
        waiting_time = math.inf  # When the store began to ask.
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS * (1 if waiting_time < math.inf else 10))
            machines = [machine for machine in self._machines if not machine.is_lost]
            names = [machine.node.config.name for machine in machines]
            statuses = await fetch_member_statuses(self._cluster.config)
            states = [status.state for status in statuses if status.node_name in names]
            is_repaired = "unreachable" not in states and not any(each.fault_count for each in machines)
            is_waiting = is_repaired and any(OVERRIDE_COMMAND in state for state in states)
            waiting_time = min(waiting_time, get_monotonic_time()) if is_waiting else math.inf
            if get_monotonic_time() > waiting_time + _MIN_WAITING_SECONDS:
                records.append(record := FaultRecord("store_override", names, get_unix_time()))
                await self.recover_store()
                record.end_time, waiting_time = get_unix_time(), math.inf

    async def back_up_store(self) -> Callable[[], Awaitable[None]]:
        """Return a function that restores the backup into the empty store."""
        config = self._cluster.config
        directory = self._cluster.nodes[0].config_path.parent

        async def back_up() -> tuple[str, int]:
            async with open_operator(config) as operator:
                name = f"{get_monotonic_time()}.backup"
                return name, (await create_backup(operator, directory / name, ignore_progress)).version

        async def restore() -> None:
            async with open_operator(config) as operator:
                try:
                    await restore_backup(operator, directory / name, ignore_progress)
                except SplitRankError as error:  # A suspended earlier attempt can succeed at any moment.
                    if "already has versions" not in str(error):
                        raise
                    latest = await read_parent(config.aggregation, operator.stores.control)
                    if latest.record.epoch <= version:  # No attempt has succeeded.
                        raise

        name, version = await self._run_command(back_up)
        return lambda: self._run_command(restore)

    async def erase_cluster(self, *, loses_secrets: bool) -> None:
        """With `loses_secrets`, nodes start from the saved `deployment/`, which has no later changes."""
        machines = [machine for machine in self._machines if not machine.is_lost]
        async with contextlib.AsyncExitStack() as stack:
            for machine in machines:
                await stack.enter_async_context(machine.keep_stopped(is_silent=True))
            for machine in machines:
                machine.erase_disk()
                if loses_secrets:
                    files = SecretFiles(machine.node.config.secrets_directory)
                    shutil.rmtree(files.access_directory, ignore_errors=True)
                    files.epoch.unlink(missing_ok=True)
                    files.topology.unlink(missing_ok=True)
                    if machine.saved_topology:
                        files.topology.write_bytes(machine.saved_topology)
        for config in (machine.node.config for machine in self._machines if machine.is_lost):
            with contextlib.suppress(ConfigError):  # The saved files do not list it.
                await retry_while_unavailable(
                    functools.partial(remove_store_node, self._cluster.config, config.name)
                )
