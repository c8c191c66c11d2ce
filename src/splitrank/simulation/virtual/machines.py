"""The fault driver's machines and network, in virtual time."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable
from pathlib import Path
from shutil import copytree
from typing import Any, TypeVar

from splitrank.cluster.children import Role
from splitrank.cluster.deployment import merge_settings
from splitrank.cluster.launcher import LocalCluster, LocalNode
from splitrank.config.node import DEFAULT_BASE_PORT, NodeAddress
from splitrank.environment.virtual.network import Host
from splitrank.environment.virtual.process import VirtualProcess
from splitrank.environment.virtual.runner import get_current_process
from splitrank.simulation.server_faults.injector import ServerFaults
from splitrank.simulation.server_faults.machine import Machine
from splitrank.simulation.server_faults.network import PrivateNetwork
from splitrank.simulation.virtual.programs import ON_HOST_COMMAND, start_command
from splitrank.simulation.workload import TimelineEvent
from splitrank.store.interface import StoreUnavailableError

# A process takes no CPU time and its streams are not encrypted.
_GATEWAY_SETTINGS = {"niceness": 0, "tls_enabled": False}
# The pools and zones that the nodes take in turn.
_LOCATIONS = ((("", ""),), (("", "a"), ("", "a"), ("", "b")), (("east", "a"), ("east", "b"), ("west", "c")))
_MAX_CALLBACK_COUNT = 600  # Few commands take more.
_SUSPENSION_SECONDS = (0.05, 0.3, 1, 3, 8, 15, 40)
_ABANDONMENT_SECONDS = 5.0

ResultT = TypeVar("ResultT")


def get_node_host(node: LocalNode) -> Host:
    return get_current_process().network.get_host(node.config.address.host)


def list_node_processes(node: LocalNode) -> list[VirtualProcess]:
    """Return every process on the node's machine, the operator's commands included."""
    host, processes = get_node_host(node), get_current_process().table.processes
    return [process for process in processes if process.host is host and process.exit_code is None]


def start_operator_process(node: LocalNode, command: Callable[[], Awaitable[Any]]) -> VirtualProcess:
    """Half of the commands are suspended once, at a random await."""
    parent = get_current_process()
    rng, name = parent.scheduler.random, f"{node.config.name} command-{len(parent.table.processes)}"
    process = VirtualProcess(parent.table, get_node_host(node), name).start_program(command)
    if rng.random() < 0.5:
        process.suspend_later(int(_MAX_CALLBACK_COUNT * rng.random() ** 2), rng.choice(_SUSPENSION_SECONDS))
    return process


class _VirtualNode(LocalNode):
    def send_signal(self, signal_number: int) -> None:
        for process in list_node_processes(self):
            process.send_signal(signal_number)


class VirtualCluster(LocalCluster):
    node_type = _VirtualNode

    def _reserve_address(self, name: str, host: str) -> NodeAddress:
        return NodeAddress(name, host)


class _VirtualNetwork(PrivateNetwork):
    def __init__(self) -> None:
        self._network = get_current_process().network

    def get_host(self, index: int) -> str:
        return f"192.0.2.{index + 1}"

    def get_command_prefix(self, index: int) -> tuple[str, ...]:
        return ON_HOST_COMMAND, self.get_host(index)

    async def connect_machine(self, index: int) -> None:
        self._network.get_host(self.get_host(index)).is_connected = True

    async def disconnect_machine(self, index: int) -> None:
        self._network.get_host(self.get_host(index)).is_connected = False

    async def change_blocks(self, links: Iterable[tuple[int, int]], change: int) -> None:
        for source, destination in links:
            self._network.block_counts[self.get_host(source), self.get_host(destination)] += change


class _VirtualMachine(Machine):
    async def run_command(self, command: Callable[[], Awaitable[ResultT]]) -> ResultT:
        """The operator abandons a suspended command, which continues later."""
        process = start_operator_process(self.node, command)
        exit_waiter = asyncio.create_task(process.wait_for_exit())
        while not process.suspension_count:
            await asyncio.wait([exit_waiter], timeout=_ABANDONMENT_SECONDS)
        if not process.main_task.done():
            process.main_task.add_done_callback(lambda task: task.cancelled() or task.exception())
            raise StoreUnavailableError("the command was killed, or is suspended")
        result: ResultT = process.main_task.result()
        return result

    async def _drop_unsynchronized_writes(self) -> None:
        get_node_host(self.node).disk.lose_power(get_current_process().scheduler.random)

    def erase_disk(self) -> None:
        super().erase_disk()
        get_node_host(self.node).disk.forget_changes()

    def _add_clock_offset(self, seconds: float) -> None:
        get_node_host(self.node).clock_skew_seconds += seconds

    async def _copy_directory(self, source: Path, destination: Path) -> None:
        source.mkdir(parents=True, exist_ok=True)
        copytree(source, destination, dirs_exist_ok=True)


class VirtualFaults(ServerFaults):
    machine_type = _VirtualMachine
    unsupported_kinds = ("disk_full", "disk_slow"), "it needs a real disk"
    gateway_round_trip_seconds = 0.0  # Between each later gateway node and every other host.

    async def _create_cluster(self, stack: contextlib.AsyncExitStack) -> LocalCluster:
        get_current_process().table.start_command = start_command
        self._network = network = _VirtualNetwork()
        return VirtualCluster.create(
            self._directory,
            node_count=self._node_count,
            base_port=DEFAULT_BASE_PORT,
            hosts=list(map(network.get_host, range(self._node_count))),
            locations=_LOCATIONS[self._seed % len(_LOCATIONS)],
            settings=merge_settings(self._settings, {"gateway": _GATEWAY_SETTINGS}),
        )

    async def _create_machine(self, add_node: Callable[[str], Awaitable[LocalNode]]) -> Machine:
        machine = await super()._create_machine(add_node)
        if machine.node.config.is_gateway_node:
            get_node_host(machine.node).distance_seconds = self.gateway_round_trip_seconds / 2
        return machine

    async def add_gateway_machine(self) -> None:
        machine = await self._create_machine(lambda host: self.cluster.add_gateway_node(host=host))
        await machine.start_if_due()

    def cut_off_nodes(self, names: Collection[str]) -> contextlib.AbstractAsyncContextManager[None]:
        """They still reach each other, and devices reach them."""
        machines = [machine for machine in self.machines if machine.node.config.name in names]
        return self._block_links(machines, is_symmetric=True)

    async def _create_disks(self, machine: Machine) -> None:
        """Only the writes to its host's VirtualDisk, and etcd's commit index, can be unsynchronized."""

    @contextlib.asynccontextmanager
    async def _apply_fault(self, event: TimelineEvent, machine: Machine) -> AsyncIterator[None]:
        rng, network, processes = self._rng, get_current_process().network, list_node_processes(machine.node)
        async with contextlib.AsyncExitStack() as stack:
            match event.kind:
                case "child_kill":
                    if children := [each for each in processes if not each.name.endswith(Role.SUPERVISOR)]:
                        rng.choice(children).send_signal(signal.SIGKILL)
                case "child_pause":
                    for process in rng.sample(processes, rng.randint(0, len(processes))):
                        process.suspend_later(rng.randrange(_MAX_CALLBACK_COUNT // 4), event.duration_s or 0)
                case "packet_loss":
                    network.loss_fraction = self._get_factor(event)
                    stack.callback(setattr, network, "loss_fraction", 0.0)
                case _:
                    await stack.enter_async_context(super()._apply_fault(event, machine))
            yield
