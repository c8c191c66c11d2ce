"""What one node can establish about the cluster within a few seconds, with or without the store."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from splitrank.admin.operator import Operator
from splitrank.admin.status import ClusterStatus, NodeStatus, describe_silent_node, list_warnings
from splitrank.config.node import NodeAddress
from splitrank.errors import SplitRankError
from splitrank.membership.probes import NodeState, probe_gateway
from splitrank.store.interface import StoreUnavailableError

_STATUS_TIMEOUT_SECONDS = 3.5
_LISTENER_TIMEOUT_SECONDS = 1.5
_HUNG_CONTROL_PROBLEM = "The control process does not answer"
_STORE_WARNING = (
    "{0} gets no answer from the store, so the cluster's figures are unknown. Either most store nodes are "
    "down, which stops uploads, versions and catalog changes, or {0} is cut off or overloaded. "
    "Run `splitrank store status`."
)


class Overview(msgspec.Struct, frozen=True):
    """Every value was observed for this answer. What could not be observed is null."""

    observer_name: str
    nodes: list[NodeStatus]
    warnings: list[str]
    status: ClusterStatus | None  # Its nodes and warnings are in the fields above.


async def _is_listener_hung(url: str | None) -> bool:
    """The kernel accepts connections for a hung process. A running one answers or closes, also over TLS."""
    if url is None:
        return False
    parts, is_waiting = urlsplit(url), False
    with contextlib.suppress(OSError):  # TimeoutError is one.
        async with asyncio.timeout(_LISTENER_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(parts.hostname, parts.port)
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                is_waiting = True
                writer.write(b"HEAD / HTTP/1.0\r\n\r\n")
                await reader.read(1)
        return False
    return is_waiting


class OverviewReader:
    """`list_known_nodes` returns the nodes as of the last time that the store answered."""

    def __init__(self, operator: Operator, list_known_nodes: Callable[[], Sequence[NodeAddress]]) -> None:
        self._operator = operator
        self._list_known_nodes = list_known_nodes
        self._task: asyncio.Task[Overview] | None = None

    async def read_overview(self) -> Overview:
        """Concurrent calls share one observation."""
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._observe_cluster())
        return await asyncio.shield(self._task)

    async def _probe_silent_node(self, node: NodeStatus, address: NodeAddress | None) -> NodeStatus:
        config = self._operator.config
        if node.state not in (NodeState.DOWN, NodeState.UNREACHABLE):
            return node
        health, is_hung = None, False
        if address:
            listener_url = node.dashboard_url if node.state is NodeState.DOWN else None
            health, is_hung = await asyncio.gather(
                probe_gateway(config, address), _is_listener_hung(listener_url)
            )
        if not health:
            return replace(node, detail=f"stopped, or cut off from {config.name}")
        if health.state is NodeState.READY and is_hung:
            report = replace(node.report, problems=[_HUNG_CONTROL_PROBLEM])
            return replace(node, state=NodeState.DEGRADED, report=report)
        if health.state is NodeState.READY:
            return replace(node, state=NodeState.ISOLATED, detail="serves slates from memory")
        return replace(node, state=health.state, detail=health.detail)

    async def _observe_cluster(self) -> Overview:
        config, status = self._operator.config, None
        addresses = {address.name: address for address in self._list_known_nodes()}
        try:
            async with asyncio.timeout(_STATUS_TIMEOUT_SECONDS):
                status = await self._operator.get_status()
            nodes = status.nodes
        except (TimeoutError, SplitRankError) as error:
            is_unavailable = isinstance(error, TimeoutError | StoreUnavailableError)
            warning = _STORE_WARNING.format(config.name) if is_unavailable else str(error)
            nodes = [describe_silent_node(config, each, NodeState.UNREACHABLE) for each in addresses.values()]
        nodes = await asyncio.gather(
            *(self._probe_silent_node(each, addresses.get(each.name)) for each in nodes)
        )
        if status is None:
            return Overview(config.name, nodes, [warning], None)
        warnings = list(list_warnings(self._operator.config, replace(status, nodes=nodes)))
        return Overview(config.name, nodes, warnings, replace(status, nodes=[], warnings=()))
