"""A whole cluster on one machine: each node is a process group with its own directory."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

import psutil

from splitrank.cluster.children import Role, get_metrics_directory, get_pinning_prefix, start_child
from splitrank.cluster.deployment import (
    CONFIG_FILE_NAME,
    create_node_configs,
    get_node_name,
    merge_settings,
    write_cluster_files,
)
from splitrank.cluster.joining import format_join_credential, join_cluster
from splitrank.cluster.node_changes import add_store_node, remove_store_node, wait_for_departure
from splitrank.cluster.ports import reserve_port_block
from splitrank.cluster.prerequisites import check_prerequisites, lock_data_directory
from splitrank.config.node import PORTS_PER_NODE, NodeAddress, NodeConfig, load_node_config
from splitrank.errors import SplitRankError
from splitrank.membership.probes import is_gateway_ready
from splitrank.membership.topology import get_topology
from splitrank.protocol.messages import GatewayAddress
from splitrank.runtime.processes import stop_process
from splitrank.runtime.resources import get_core_count
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import StoreFormatError

_STOP_TIMEOUT_SECONDS = 30.0
_DRAIN_TIMEOUT_SECONDS = 300.0
_POLL_INTERVAL_SECONDS = 0.1
_DEFAULT_SETTINGS = {"gateway": {"worker_count": 1, "tls_enabled": False}}


async def _is_listening(config: NodeConfig) -> bool:
    address = config.address
    admin_host = address.host if config.is_admin_tls_enabled else config.admin_listen_host
    try:
        for host, port in (admin_host, address.admin_port), (address.host, address.gateway_port):
            _, writer = await asyncio.open_connection(host, port)
            writer.close()
    except OSError:
        return False
    return True


class LocalNode:
    """`command_prefix`, `environment` and `cores` take effect at the next start."""

    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        self.config: NodeConfig = load_node_config(config_path)
        self.log_path = config_path.with_name("node.log")
        self.command_prefix: Sequence[str] = ()
        self.environment: dict[str, str] = {}
        self.cores: Sequence[int] = ()
        self.is_leaving = False  # Its exit is expected.
        self.process: asyncio.subprocess.Process | None = None

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.process.returncode is None

    @property
    def has_failed(self) -> bool:
        return self.process is not None and not self.is_running and not self.is_leaving

    def list_processes(self) -> list[psutil.Process]:
        """Return the supervisor and all its descendants, etcd included."""
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.process is not None and self.is_running:
                supervisor = psutil.Process(self.process.pid)
                return [supervisor, *supervisor.children(recursive=True)]
        return []

    async def start(self) -> None:
        self.is_leaving = False
        self.config.format_error_path.unlink(missing_ok=True)
        with self.log_path.open("ab") as log_file:
            self.process = await start_child(
                Role.SUPERVISOR,
                self.config_path,
                environment=self.environment,
                command_prefix=[*self.command_prefix, *get_pinning_prefix(self.cores)],
                log_file=log_file,
            )

    def send_signal(self, signal_number: int) -> None:
        """Signal every process of the node."""
        if self.process is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)

    async def kill(self) -> None:
        """Send SIGKILL to every process, and wait until they have released their ports and locks."""
        processes = self.list_processes()
        self.send_signal(signal.SIGKILL)
        if self.process is not None:
            await self.process.wait()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS / 10)
        self.process = None
        # The lock fails if another command has started the node since, and is using the directory.
        with contextlib.ExitStack() as stack, contextlib.suppress(SplitRankError, OSError):
            if self.config.data_directory.exists():
                stack.enter_context(lock_data_directory(self.config))
            shutil.rmtree(get_metrics_directory(self.config))

    async def stop(self) -> None:
        """Stop gracefully, also if paused, but without waiting for devices to move."""
        if self.process is not None:
            assert self.process.stdin
            self.process.stdin.close()
            self.send_signal(signal.SIGCONT)
            await stop_process(self.process, _STOP_TIMEOUT_SECONDS)
            await self.kill()

    async def drain(self) -> None:
        """Send SIGTERM, and wait until the node has moved its devices and exited."""
        if self.process is not None:
            self.is_leaving = True
            await stop_process(self.process, _DRAIN_TIMEOUT_SECONDS)
            await self.kill()

    def check_running(self) -> None:
        """Raise, with the last log line, if the supervisor has exited by itself."""
        if self.has_failed:
            last_line = self.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
            raise SplitRankError(f"{self.config.name} exited; last line of {self.log_path}: {last_line}")


class LocalCluster:
    """As a context manager, starts every node on entry and leaves no process behind on exit."""

    node_type = LocalNode

    def __init__(self, directory: Path, reservations: Sequence[socket.socket] = ()) -> None:
        """Open the store nodes in `directory`. `nodes` lists them first, and then any added gateway nodes."""
        self._directory = directory.resolve()
        configs = map(load_node_config, self._directory.glob(f"*/{CONFIG_FILE_NAME}"))
        topology = max(map(get_topology, configs), key=lambda topology: topology.revision)
        self.nodes = [
            self.node_type(self._directory / node.name / CONFIG_FILE_NAME) for node in topology.nodes
        ]
        self._removed_nodes: list[LocalNode] = []
        self._pending_addresses: dict[str, NodeAddress] = {}  # By host.
        self._reservations = list(reservations)

    @classmethod
    def create(
        cls,
        directory: Path,
        *,
        node_count: int = 1,
        base_port: int | None = None,
        hosts: Sequence[str] = (),
        locations: Sequence[tuple[str, str]] = (("", ""),),
        settings: Mapping[str, Any] | None = None,
    ) -> Self:
        """Write a new cluster, on free ports unless `base_port` is given.

        `settings` holds keys and tables of the configuration file. Unless it says otherwise, each node has
        one gateway worker, without TLS. `hosts` replaces the loopback address of each node.
        The nodes take the pools and zones of `locations` in turn.
        """
        blocks = [reserve_port_block() for _ in range(node_count if base_port is None else 0)]
        addresses = [
            NodeAddress(
                name=get_node_name(index),
                host=hosts[index] if hosts else "127.0.0.1",
                base_port=blocks[index][0] if base_port is None else base_port + index * PORTS_PER_NODE,
                pool=locations[index % len(locations)][0],
                zone=locations[index % len(locations)][1],
            )
            for index in range(node_count)
        ]
        configs = create_node_configs(addresses, merge_settings(_DEFAULT_SETTINGS, settings or {}))
        for config in [] if hosts else configs:
            check_prerequisites(config)
        write_cluster_files(directory, configs)
        cluster = cls(directory, [reservation for _, reservation in blocks])
        for node in cluster.nodes:  # The secrets are new, so none has been revoked.
            node.config.data_directory.mkdir(0o700, parents=True, exist_ok=True)
            node.config.credentials_marker_path.touch(0o600)
        return cluster

    @property
    def config(self) -> NodeConfig:
        """The first node's configuration, which also serves an `Operator`."""
        return self.nodes[0].config

    @property
    def store_nodes(self) -> list[LocalNode]:
        return [node for node in self.nodes if not node.config.is_gateway_node]

    @property
    def gateways(self) -> list[GatewayAddress]:
        return [self.config.get_gateway_address(node.config.address) for node in self.nodes]

    @property
    def gateway_urls(self) -> list[str]:
        return [gateway.url for gateway in self.gateways]

    @property
    def secret_files(self) -> SecretFiles:
        return SecretFiles(self.config.secrets_directory)

    async def start(self) -> None:
        for node in self.nodes:
            if not node.command_prefix:  # A prefix may move the node to another network namespace.
                check_prerequisites(node.config)
        for node in self.nodes:
            await node.start()

    async def stop(self) -> None:
        await asyncio.gather(*(node.stop() for node in (*self.nodes, *self._removed_nodes)))

    def _reserve_address(self, name: str, host: str) -> NodeAddress:
        base_port, reservation = reserve_port_block()
        self._reservations.append(reservation)
        return NodeAddress(name, host, base_port)

    async def add_gateway_node(self, *, host: str = "127.0.0.1", core_count: int | None = None) -> LocalNode:
        """Fetch a new gateway node's files from the running store nodes. The caller starts the node.

        Its weight is that of `core_count` cores, by default those of the first node.
        """
        names = (f"gateway-{number}" for number in itertools.count(1))
        directory = next(path for name in names if not (path := self._directory / name).exists())
        config_path = await join_cluster(
            directory,
            [node.config.address for node in self.store_nodes],
            format_join_credential(self.secret_files),
            self._reserve_address(directory.name, host),
            core_count=core_count or len(self.nodes[0].cores) or get_core_count(),
            settings={"gateway": {"worker_count": self.config.gateway.worker_count}},
        )
        self.nodes.append(node := self.node_type(config_path))
        return node

    async def add_store_node(
        self, *, host: str = "127.0.0.1", replaced_node: LocalNode | None = None
    ) -> LocalNode:
        """The caller starts the node, and then passes `replaced_node`, if any, to `remove_node`.

        A call after a failed one uses the same address, because the failed commit may have taken effect.
        """
        if host not in self._pending_addresses:
            self._pending_addresses[host] = self._reserve_address("unnamed", host)
        config_path = await add_store_node(
            self.config,
            self._pending_addresses[host],
            self._directory,
            data_directory=Path("data"),
            replaced_name=replaced_node.config.name if replaced_node else None,
        )
        del self._pending_addresses[host]
        self.nodes.insert(len(self.store_nodes), node := self.node_type(config_path))
        return node

    async def remove_node(self, node: LocalNode) -> None:
        """Drain a gateway node, or wait until a store node has left its groups; it then drains by itself."""
        if node.config.is_gateway_node:
            await node.drain()
        else:
            config = next(other.config for other in self.store_nodes if other is not node)
            await remove_store_node(config, node.config.name)
            node.is_leaving = True
            await wait_for_departure(config, node.config.name)
        self.nodes.remove(node)
        self._removed_nodes.append(node)

    @contextlib.asynccontextmanager
    async def watch_nodes(self) -> AsyncIterator[None]:
        """Abort the enclosed block with a node's own error as soon as that node exits."""

        async def wait_for_exit() -> None:
            while not any(node.has_failed for node in self.nodes):
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            block_timeout.reschedule(0)

        try:
            async with asyncio.timeout(None) as block_timeout:
                watcher = asyncio.create_task(wait_for_exit())
                try:
                    yield
                finally:
                    watcher.cancel()
        except TimeoutError:
            for node in self.nodes:
                node.check_running()
            raise

    async def wait_until_ready(self, timeout: float = 120.0) -> None:
        """Wait until every started node serves slates, which requires an imported catalog."""
        await self._wait_for_nodes(is_gateway_ready, timeout)

    async def wait_until_listening(self, timeout: float = 120.0) -> None:
        """Wait until the admin port and the gateway port of every started node accept connections."""
        await self._wait_for_nodes(_is_listening, timeout)

    async def _wait_for_nodes(
        self, predicate: Callable[[NodeConfig], Awaitable[bool]], timeout: float
    ) -> None:
        deadline = asyncio.get_running_loop().time() + timeout
        for node in self.nodes:
            while node.process is not None and not await predicate(node.config):
                for other_node in self.nodes:  # A new store waits for all its members.
                    other_node.check_running()
                with contextlib.suppress(FileNotFoundError):
                    raise StoreFormatError(node.config.format_error_path.read_text())
                if asyncio.get_running_loop().time() > deadline:
                    raise SplitRankError(
                        f"{node.config.name} not ready after {timeout} s; see {node.log_path}"
                    )
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def __aenter__(self) -> Self:
        try:
            await self.start()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.stop()
        for reservation in self._reservations:
            reservation.close()
