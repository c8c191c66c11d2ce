"""Starts a local cluster on which a workload's server faults can be applied, and applies them."""

import asyncio
import contextlib
import logging
import random
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, get_args

import psutil
from msgspec.structs import replace

from splitrank.cluster.etcd.decision_table import get_quorum_size
from splitrank.cluster.etcd.status import is_node_voting
from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.membership.placement import get_group_count, get_group_nodes
from splitrank.membership.probes import is_gateway_ready
from splitrank.runtime.events import wait_for_event
from splitrank.simulation.server_faults.disks import MachineDisks
from splitrank.simulation.server_faults.machine import Machine
from splitrank.simulation.server_faults.namespaces import FaultNotExercisedError, Namespace
from splitrank.simulation.server_faults.network import PrivateNetwork
from splitrank.simulation.server_faults.procedures import FaultRecord, Procedures, retry_while_unavailable
from splitrank.simulation.workload import ServerFaultKind, TimelineEvent

__all__ = ["SERVER_FAULT_KINDS", "FaultNotExercisedError", "FaultRecord", "ServerFaults"]

SERVER_FAULT_KINDS = frozenset(get_args(ServerFaultKind))
_DECLARED_LOSS_KINDS = {"declared_loss", "declared_loss_with_old_disks"}
_NETWORK_KINDS = {"partition", "partition_one_way", "power_loss", "majority_loss", *_DECLARED_LOSS_KINDS}
_DISK_KINDS = {"power_loss", "disk_full", "disk_slow"}
_DISK_LOSS_KINDS = {"empty_disk", "old_disk"}
_STORE_CHANGE_KINDS = {"store_node_addition", "store_node_replacement"}
_DISASTER_KINDS = {"machine_replacement", "majority_loss", "cluster_loss", *_DECLARED_LOSS_KINDS}
_NODE_CHANGE_KINDS = {"gateway_join", *_STORE_CHANGE_KINDS, *_DISASTER_KINDS}
_REPLICA_KINDS = {"partition", "partition_one_way", *_DISK_LOSS_KINDS, *_NODE_CHANGE_KINDS}
_MAX_ADDED_MACHINE_COUNT = 32
_NOMINAL_WRITE_SECONDS = 0.001  # `disk_slow` multiplies this latency.
_DEFAULT_FACTORS = {"disk_slow": 50.0, "server_clock_step": 3600.0, "packet_loss": 0.2}
_REJOIN_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)


def _measure_cpu_seconds(machine: Machine) -> float:
    with contextlib.suppress(psutil.NoSuchProcess):
        return sum(sum(process.cpu_times()[:2]) for process in machine.node.list_processes())
    return 0.0


class ServerFaults:
    """A context manager that owns `cluster`. It isolates networks and disks only as far as `kinds` need."""

    machine_type = Machine
    unsupported_kinds: tuple[Sequence[str], str] = (
        ("child_kill", "child_pause", "packet_loss"),
        "it needs --virtual",
    )

    def __init__(
        self,
        directory: Path,
        *,
        node_count: int,
        kinds: Collection[str],
        seed: int = 0,
        settings: Mapping[str, Any] | None = None,
        cores: Sequence[Sequence[int]] = (),
    ) -> None:
        self.records: list[FaultRecord] = []
        self.machines: list[Machine] = []
        # The probabilities that the saved files are under a day old, and not updated after a lost majority.
        self.outdated_topology_fraction = 0.5
        # Entered for a power loss, which unmounts the disk: another process may have the store open.
        self.release_store_files: Callable[[], contextlib.AbstractAsyncContextManager[None]] = (
            contextlib.nullcontext
        )
        self._directory, self._node_count, self._kinds = directory, node_count, set(kinds)
        self._settings, self._cores = dict(settings or {}), cores
        self._seed, self._rng = seed, random.Random(seed)
        self._saved_files_rng = random.Random(f"saved files {seed}")
        self._is_topology_outdated = False
        self._network: PrivateNetwork | None = None
        self._unsupported_reasons = dict.fromkeys(
            _REPLICA_KINDS if node_count == 1 else (), "the cluster has one node"
        )
        self._unsupported_reasons |= dict.fromkeys(*self.unsupported_kinds)
        self._is_draining = asyncio.Event()
        self._fault_tasks: set[asyncio.Task[object]] = set()
        self._disk_loss_lock, self._store_change_lock = asyncio.Lock(), asyncio.Lock()
        self._rebuilding_machines: list[Machine] = []
        self._machine_indexes = iter(range(node_count, node_count + _MAX_ADDED_MACHINE_COUNT))
        self._lost_names: set[str] = set()
        self._stack, self._disk_stack = contextlib.AsyncExitStack(), contextlib.AsyncExitStack()

    async def __aenter__(self) -> Self:
        async with contextlib.AsyncExitStack() as stack:
            self.cluster = await self._create_cluster(stack)
            self.procedures = Procedures(self.cluster, self.machines, self._create_machine)
            await stack.enter_async_context(self._disk_stack)
            for index, node in enumerate(self.cluster.nodes):
                node.cores = self._cores[index] if self._cores else ()
                await self._add_machine(index, node)
            await stack.enter_async_context(self.cluster)
            stack.callback(asyncio.create_task(self.procedures.recover_when_asked(self.records)).cancel)
            stack.push_async_callback(self.repair_all)
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._stack.aclose()

    async def _create_cluster(self, stack: contextlib.AsyncExitStack) -> LocalCluster:
        if self._kinds & {*_NETWORK_KINDS, "machine_loss"}:
            await self._create_network(stack)
        hosts = list(map(self._network.get_host, range(self._node_count))) if self._network else []
        return LocalCluster.create(
            self._directory, node_count=self._node_count, hosts=hosts, settings=self._settings
        )

    async def _create_network(self, stack: contextlib.AsyncExitStack) -> None:
        network = PrivateNetwork(self._node_count + _MAX_ADDED_MACHINE_COUNT)
        try:
            await network.create()
        except FaultNotExercisedError as error:
            self._unsupported_reasons |= dict.fromkeys(_NETWORK_KINDS, str(error))
            with contextlib.suppress(FaultNotExercisedError):
                await network.close()
        else:
            stack.push_async_callback(network.close)
            self._network = network
            self._settings |= {"listen_host": "0.0.0.0", "admin_listen_host": "0.0.0.0"}

    async def _add_machine(self, index: int, node: LocalNode) -> Machine:
        machine = self.machine_type(index, node, self._network)
        if self._kinds & _DISK_KINDS:
            await self._create_disks(machine)
        if "server_clock_step" in self._kinds:
            machine.install_clock_hook()
        if self._network:
            await self._network.connect_machine(index)
        machine.update_command_prefix()
        self.machines.append(machine)
        return machine

    async def _create_disks(self, machine: Machine) -> None:
        try:
            disks = MachineDisks(await Namespace.create("mount"), machine.node.config.data_directory)
            self._disk_stack.push_async_callback(disks.close)
            await disks.create()
            machine.disks = disks
        except FaultNotExercisedError as error:
            self._unsupported_reasons |= dict.fromkeys(_DISK_KINDS, str(error))

    def get_store_command_prefix(self) -> Sequence[str]:
        """Return the prefix of a command that opens the store. A single node's is a file on its own disk."""
        disks = self.machines[0].disks
        return disks.namespace.command_prefix if disks and self._node_count == 1 else ()

    def _select_machines(self, event: TimelineEvent) -> list[Machine]:
        """Every node receives uploads, aggregates and can publish, so those targets are random too."""
        machines = [machine for machine in self.machines if not machine.is_lost]
        if event.kind in _DISK_LOSS_KINDS | _STORE_CHANGE_KINDS | _DISASTER_KINDS:
            machines = [machine for machine in machines if not machine.node.config.is_gateway_node]
        if event.kind in _STORE_CHANGE_KINDS | _DISASTER_KINDS:
            # The operator and new installations rely on the first node.
            machines = [machine for machine in machines if machine.index]
        if not machines:
            raise FaultNotExercisedError("every machine is lost")
        if event.target == "all":
            return machines
        if event.target == "busiest":
            machines.sort(key=_measure_cpu_seconds, reverse=True)
        else:  # Random without replacement, so that successive faults select each machine in turn.
            counts = Counter(name for record in self.records for name in record.node_names)
            machines.sort(key=lambda machine: (counts[machine.node.config.name], self._rng.random()))
        machines.sort(key=lambda machine: machine.fault_count > 0)
        return machines[: max(round((event.fraction or 0) * len(machines)), 1)]

    async def inject(self, event: TimelineEvent) -> None:
        """Apply `event` now, and return once it is repaired. Without `duration_s`, it lasts until the drain.

        Cancelling the call leaves the fault to its own timer, or to `repair_all`.
        """
        if event.kind in self._unsupported_reasons:
            raise FaultNotExercisedError(self._unsupported_reasons[event.kind])
        is_repaired_loss = event.kind == "machine_loss" and event.duration_s is not None
        is_disk_loss = is_repaired_loss or event.kind in _DISK_LOSS_KINDS
        run_fault = self._run_disk_loss if is_disk_loss else self._run_fault
        if event.kind in _DISASTER_KINDS:
            run_fault = self._run_disaster
        elif event.kind in _NODE_CHANGE_KINDS:
            run_fault = self._run_gateway_join if event.kind == "gateway_join" else self._run_store_change
        task = asyncio.create_task(run_fault(event))
        self._fault_tasks.add(task)
        task.add_done_callback(self._fault_tasks.discard)
        await asyncio.shield(task)

    async def repair_all(self) -> None:
        self._is_draining.set()
        if self._fault_tasks:
            await asyncio.wait(self._fault_tasks)
        self._is_draining.clear()

    def _add_record(self, kind: str, machines: Sequence[Machine]) -> FaultRecord:
        self.records.append(
            record := FaultRecord(kind, [each.node.config.name for each in machines], get_unix_time())
        )
        logger.info("%s of %s", kind, ", ".join(record.node_names))
        return record

    async def _sleep_until_repair(self, duration_seconds: float | None) -> None:
        await wait_for_event(self._is_draining, duration_seconds)

    async def _run_disk_loss(self, event: TimelineEvent) -> None:
        """Lose one disk at a time: the promises assume that each is rebuilt before the next is lost."""
        async with self._disk_loss_lock:
            for machine in self._rebuilding_machines:
                while not (machine.is_lost or await is_node_voting(machine.node.config)):
                    if self._is_draining.is_set():
                        raise FaultNotExercisedError("an earlier lost disk was not rebuilt before the drain")
                    await asyncio.sleep(0.2)
            self._rebuilding_machines = await self._run_fault(event)

    async def _create_machine(self, add_node: Callable[[str], Awaitable[LocalNode]]) -> Machine:
        """Call `add_node` with an unused host. The caller starts the machine."""
        if (index := next(self._machine_indexes, None)) is None:
            raise FaultNotExercisedError(f"a run adds at most {_MAX_ADDED_MACHINE_COUNT} machines")
        host = self._network.get_host(index) if self._network else "127.0.0.1"
        return await self._add_machine(index, await retry_while_unavailable(lambda: add_node(host)))

    async def _run_gateway_join(self, event: TimelineEvent) -> None:
        machine = await self._create_machine(lambda host: self.cluster.add_gateway_node(host=host))
        record = self._add_record(event.kind, [machine])
        await machine.start_if_due()
        await self._sleep_until_repair(event.duration_s)
        await self.procedures.remove_machine(machine)
        record.end_time = get_unix_time()

    async def _run_store_change(self, event: TimelineEvent) -> None:
        """Change one store node at a time. Any other fault may overlap the change."""
        async with self._store_change_lock:
            if self._is_draining.is_set():
                raise FaultNotExercisedError("an earlier change of store nodes did not end before the drain")
            old_machine = self._select_machines(event)[0]
            is_replacement = event.kind == "store_node_replacement"
            new_machine = await self.procedures.add_store_machine(old_machine, is_replacement=is_replacement)
            record = self._add_record(event.kind, [old_machine, new_machine])
            if not is_replacement:
                await new_machine.start_if_due()
            await self._sleep_until_repair(event.duration_s)
            await new_machine.start_if_due()
            await self.procedures.remove_machine(old_machine)
            if not is_replacement:  # As maintenance.md says.
                self._save_topologies()
            record.end_time = get_unix_time()

    def _save_topologies(self) -> None:
        """The operator omits this after one replacement, so that restores also start from outdated files."""
        for machine in self.machines:
            machine.save_topology()
        self._is_topology_outdated = False

    async def _run_disaster(self, event: TimelineEvent) -> None:
        """Begin with a healthy store. Faults that lose no disk may overlap the procedure."""
        procedures = self.procedures
        async with self._disk_loss_lock, self._store_change_lock:
            await procedures.wait_for_store()
            target = "random" if event.kind == "machine_replacement" else "all"
            machines = self._select_machines(replace(event, target=target, fraction=None))
            if event.kind == "majority_loss":
                machines = self._rng.sample(machines, get_quorum_size(len(machines) + 1))
            elif event.kind in _DECLARED_LOSS_KINDS:
                machines = self._rng.sample(machines, self._rng.randint(1, len(machines) // 2))
            record = self._add_record(event.kind, machines)
            if event.kind in _DECLARED_LOSS_KINDS:
                await self._run_declared_loss(event, machines)
            elif event.kind == "cluster_loss":
                restore_backup = await procedures.back_up_store()
                await self._sleep_until_repair(event.duration_s)
                record.kind = self._rng.choice(("cluster_loss", "secrets_loss"))
                loses_secrets = record.kind == "secrets_loss"
                record.is_topology_outdated = loses_secrets and self._is_topology_outdated
                await procedures.erase_cluster(loses_secrets=loses_secrets)
                await procedures.wait_for_store()
                await restore_backup()
            elif event.kind == "majority_loss":
                async with self._block_links(machines, is_symmetric=True):
                    await self._sleep_until_repair(event.duration_s)
                    for machine in machines:
                        await machine.destroy()
                await procedures.recover_store()
                await procedures.replace_machines(machines)
            else:
                await machines[0].destroy()
                await self._sleep_until_repair(event.duration_s)
                await procedures.replace_machines(machines)
            await procedures.wait_for_store()
            if event.kind == "majority_loss":
                self._is_topology_outdated = True
                if self._saved_files_rng.random() >= self.outdated_topology_fraction:
                    self._save_topologies()  # Step 6 of "Replace a lost machine" in recovery.md.
            elif event.kind in _DECLARED_LOSS_KINDS:
                self._save_topologies()
            record.end_time = get_unix_time()

    async def _run_declared_loss(self, event: TimelineEvent, lost_machines: Sequence[Machine]) -> None:
        has_old_disks = event.kind == "declared_loss_with_old_disks"
        keeps_running = not has_old_disks and self._rng.random() < 0.5
        survivors = [
            each
            for each in self.machines
            if not (each.is_lost or each.node.config.is_gateway_node or each in lost_machines)
        ]
        async with contextlib.AsyncExitStack() as blocks:
            async with contextlib.AsyncExitStack() as stops, contextlib.AsyncExitStack() as rollbacks:
                if has_old_disks:
                    for machine in survivors:
                        await rollbacks.enter_async_context(machine.roll_back_disk())
                    await self._sleep_until_repair(event.duration_s)
                await blocks.enter_async_context(self._block_links(lost_machines, is_symmetric=True))
                for machine in survivors:
                    await stops.enter_async_context(machine.keep_stopped(is_silent=True))
                for machine in () if keeps_running else lost_machines:
                    await machine.destroy()
            await self.procedures.resume_store([each.node.config.name for each in lost_machines])
        await self._sleep_until_repair(event.duration_s)
        for machine in lost_machines:
            await machine.destroy()
        await self.procedures.replace_machines(lost_machines)

    @contextlib.asynccontextmanager
    async def _block_links(self, sources: Sequence[Machine], *, is_symmetric: bool) -> AsyncIterator[None]:
        """Drop the packets from `sources` to the other machines."""
        assert self._network
        links = [
            (each.index, other.index) for each in sources for other in self.machines if other not in sources
        ]
        links += [link[::-1] for link in links if is_symmetric]
        await self._network.change_blocks(links, 1)
        try:
            yield
        finally:
            await self._network.change_blocks(links, -1)

    def _reserve_permanent_loss(self, names: Sequence[str]) -> None:
        """Without a majority the store never commits again, so the run could neither drain nor be checked."""
        config, lost_names = self.cluster.config, {*self._lost_names, *names}
        for group_index in range(get_group_count(config)):
            members = get_group_nodes(config, group_index)
            if len(members) > 1 and 2 * sum(node.name in lost_names for node in members) >= len(members):
                raise FaultNotExercisedError(f"it would remove a majority of {len(members)} store members")
        self._lost_names = lost_names

    async def _run_fault(self, event: TimelineEvent) -> list[Machine]:
        machines = self._select_machines(event)
        if is_permanent := event.kind == "machine_loss" and event.duration_s is None:
            self._reserve_permanent_loss([machine.node.config.name for machine in machines])
        record = self._add_record(event.kind, machines)
        record.is_permanent = is_permanent

        async def run_on_machine(machine: Machine) -> None:
            machine.fault_count += 1
            async with self._apply_fault(event, machine):
                await self._sleep_until_repair(0 if machine.is_lost else event.duration_s)
            machine.fault_count -= 1
            logger.info("%s of %s is repaired", event.kind, machine.node.config.name)
            await machine.start_if_due()

        if event.kind == "rolling_restart":
            for machine in machines:
                slot = asyncio.create_task(self._sleep_until_repair((event.duration_s or 0) / len(machines)))
                await self._restart_gracefully(machine)
                await slot
        else:
            await asyncio.gather(*map(run_on_machine, machines))
        if not is_permanent:
            record.end_time = get_unix_time()
        return machines

    async def _restart_gracefully(self, machine: Machine) -> None:
        async with machine.keep_stopped(is_graceful=True):
            deadline, config = get_monotonic_time() + _REJOIN_TIMEOUT_SECONDS, machine.node.config
        while not self._is_draining.is_set() and get_monotonic_time() < deadline:
            if await is_gateway_ready(config) and await is_node_voting(config):
                return
            await asyncio.sleep(0.2)

    @staticmethod
    def _get_factor(event: TimelineEvent) -> float:
        return _DEFAULT_FACTORS.get(event.kind, 0.0) if event.factor is None else event.factor

    @contextlib.asynccontextmanager
    async def _apply_fault(self, event: TimelineEvent, machine: Machine) -> AsyncIterator[None]:
        factor = self._get_factor(event)
        async with contextlib.AsyncExitStack() as stack:
            match event.kind:
                case "process_kill":
                    await stack.enter_async_context(machine.keep_stopped())
                case "process_pause":
                    await stack.enter_async_context(machine.keep_paused())
                case "power_loss":
                    await stack.enter_async_context(self.release_store_files())
                    await stack.enter_async_context(
                        machine.keep_stopped(is_silent=True, drop_unsynchronized=True)
                    )
                case "machine_loss" | "empty_disk":
                    await stack.enter_async_context(
                        machine.keep_stopped(is_silent=event.kind == "machine_loss")
                    )
                    await asyncio.to_thread(machine.erase_disk)
                    machine.is_lost |= event.kind == "machine_loss" and event.duration_s is None
                case "old_disk":
                    await stack.enter_async_context(machine.roll_back_disk())
                case "partition" | "partition_one_way":
                    await stack.enter_async_context(
                        self._block_links([machine], is_symmetric=event.kind == "partition")
                    )
                case "disk_full" if machine.disks:
                    await stack.enter_async_context(machine.keep_disks_full())
                case "disk_slow" if machine.disks:
                    await stack.enter_async_context(
                        machine.disks.delay_writes(factor * _NOMINAL_WRITE_SECONDS)
                    )
                case "server_clock_step" if event.kind in self._kinds:
                    await stack.enter_async_context(machine.offset_clock(factor))
                case _:
                    raise ValueError(f"{event.kind} is not a server fault among kinds={sorted(self._kinds)}")
            yield
