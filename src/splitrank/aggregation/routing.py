"""A gateway's choice of aggregator for one shard. Gateways need not agree: a wrong choice only costs time.

Each shard has two warm aggregators on consecutive nodes. The gateway sends the same uploads to the other one
after a timeout or two missed heartbeats; after an error, only once the other reports that it is ready. If
neither is reachable, the next node loads the shard on demand. The gateway returns to the preferred
aggregator once a probe finds it ready.
"""

import asyncio
import logging
import math
import ssl
import time

from splitrank.aggregation.transport import (
    CONNECTION_ERRORS,
    REPLY_DEADLINE_SECONDS,
    WARM_AGGREGATOR_COUNT,
    AppendReply,
    AppendRequest,
    list_aggregators,
    read_message,
    write_message,
)
from splitrank.aggregation.uploads import UploadTable
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.framing import ProtocolError

logger = logging.getLogger(__name__)

_SILENCE_TIMEOUT_SECONDS = REPLY_DEADLINE_SECONDS + 0.5
_PROBE_INTERVAL_SECONDS = 3.0
_MAX_LIVE_SILENCE_SECONDS = 20.0  # Until then, a silent aggregator on a live node counts as overloaded.


class _Connection:
    """Opened on demand. One task uses it at a time."""

    def __init__(self, node: NodeAddress, context: ssl.SSLContext) -> None:
        self.node = node
        self.is_reachable = True
        self.checked_at = -math.inf  # When `is_reachable` was last set, on the monotonic clock.
        self.silent_since: float | None = None  # The first of the latest consecutive timeouts.
        self._context = context
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def exchange_messages(self, request: AppendRequest) -> AppendReply:
        if self._streams is not None and (self._streams[0].at_eof() or self._streams[1].is_closing()):
            self.close()
        try:
            async with asyncio.timeout(_SILENCE_TIMEOUT_SECONDS):
                if self._streams is None:
                    self._streams = await asyncio.open_connection(
                        self.node.host, self.node.aggregator_port, ssl=self._context
                    )
                reader, writer = self._streams
                write_message(writer, request)
                reply = await read_message(reader, AppendReply)
            if not reply.error and not len(reply.verdicts) == len(reply.sequences) == len(request.uploads):
                raise ProtocolError(f"expected {len(request.uploads)} verdicts, got {len(reply.verdicts)}")
        except CONNECTION_ERRORS as error:
            self.close()
            self.set_reachable(False, is_timeout=isinstance(error, TimeoutError))
            return AppendReply(f"no answer ({type(error).__name__}: {error})")
        self.set_reachable(True)
        return reply

    def set_reachable(self, is_reachable: bool, *, is_timeout: bool = False) -> None:
        self.is_reachable, self.checked_at = is_reachable, time.monotonic()
        self.silent_since = (self.silent_since or self.checked_at) if is_timeout else None

    def close(self) -> None:
        if self._streams is not None:
            self._streams[1].transport.abort()
            self._streams = None


class ShardRoute:
    def __init__(
        self, config: NodeConfig, shard: int, context: ssl.SSLContext, membership: MembershipFollower
    ) -> None:
        self.shard = shard
        self._membership = membership
        self._shard_count = config.aggregation.shard_count
        self._context = context
        self._config = config
        self._nodes = self._list_nodes()
        self._connections = [_Connection(node, context) for node in self._nodes]
        self._current = self._connections[0]
        self._failover_task: asyncio.Task[None] | None = None
        self._failback_task: asyncio.Task[None] | None = None
        self._is_failing = False

    async def send_uploads(self, uploads: UploadTable) -> AppendReply:
        """Make one attempt. After a failure, the next one may go to another aggregator."""
        if (nodes := self._list_nodes()) != self._nodes:
            self._adopt_nodes(nodes)
        # Otherwise each route of each worker would wait for the silence timeout at its own next batch.
        if self._membership.get_loss_time(self._current.node.name) > self._current.checked_at:
            self._current.close()
            self._current.set_reachable(False)
            self._start_failover(self._current)
        connection = self._current
        reply = await connection.exchange_messages(AppendRequest(self.shard, self._shard_count, uploads))
        if reply.error:
            if not self._is_failing:
                logger.warning("shard %d failed on %s: %s", self.shard, connection.node.name, reply.error)
            if connection is self._current:
                self._start_failover(connection)
        self._is_failing = bool(reply.error)
        return reply

    def _list_nodes(self) -> list[NodeAddress]:
        """During a rolling upgrade, only upgraded nodes accept an upload on a new base version."""
        nodes = list_aggregators(self._config, self.shard)
        return sorted(nodes, key=lambda node: self._membership.is_outdated(node.name))

    def _adopt_nodes(self, nodes: list[NodeAddress]) -> None:
        """Stay with the current aggregator, even of a removed node, until a preferred one is ready."""
        for task in filter(None, (self._failover_task, self._failback_task)):
            task.cancel()
        previous = {connection.node: connection for connection in self._connections}
        self._nodes = nodes
        self._connections = [
            previous.pop(node, _Connection(node, self._context))
            for node in dict.fromkeys([*nodes, self._current.node])
        ]
        for connection in previous.values():
            connection.close()
        self._failback_task = asyncio.create_task(self._probe_preferred_nodes())

    def _is_candidate(self, connection: _Connection) -> bool:
        """Under overload every aggregator times out. If gateways then moved on, every node would load the
        shard, and their appends would conflict until none succeeds. See journal/scaling.md.
        """
        return connection.is_reachable or (
            connection.silent_since is not None
            and time.monotonic() - connection.silent_since < _MAX_LIVE_SILENCE_SECONDS
            and self._membership.is_alive(connection.node.name)
        )

    def _start_failover(self, failed: _Connection) -> None:
        """Use only the first two candidates, so that a store outage loads the shard on no others.

        An aggregator that answers with an error is left only for one that is ready. The error may be a store
        election, caused by the loss of the very node that comes next. See journal/machine-loss.md.
        """
        candidates = list(filter(self._is_candidate, self._connections))
        others = [connection for connection in candidates[:WARM_AGGREGATOR_COUNT] if connection is not failed]
        if not failed.is_reachable:
            next_index = (self._connections.index(failed) + 1) % len(self._connections)
            self._current = others[0] if others else self._connections[next_index]
        elif others and (self._failover_task is None or self._failover_task.done()):
            self._failover_task = asyncio.create_task(self._switch_if_ready(failed, others[0]))
        if self._failback_task is None or self._failback_task.done():
            self._failback_task = asyncio.create_task(self._probe_preferred_nodes())

    async def _probe_node(self, connection: _Connection) -> bool:
        """Return whether the aggregator is ready, without occupying `connection`."""
        probe = _Connection(connection.node, self._context)
        try:
            reply = await probe.exchange_messages(
                AppendRequest(self.shard, self._shard_count, UploadTable(b"", []))
            )
        finally:
            probe.close()
        connection.set_reachable(probe.is_reachable, is_timeout=probe.silent_since is not None)
        return not reply.error

    async def _switch_if_ready(self, failed: _Connection, candidate: _Connection) -> None:
        if await self._probe_node(candidate) and self._current is failed and self._is_failing:
            self._current = candidate

    async def _probe_preferred_nodes(self) -> None:
        """Return to a more preferred aggregator once it is ready, so that gateways converge on one."""
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            current_index = self._connections.index(self._current)
            candidates = [
                connection
                for index, connection in enumerate(self._connections)
                if index < current_index or (index < WARM_AGGREGATOR_COUNT and not connection.is_reachable)
            ]
            if not candidates:
                return
            for connection in candidates:
                if await self._probe_node(connection) and self._connections.index(connection) < current_index:
                    self._current = connection
                    break

    async def close(self) -> None:
        for task in filter(None, (self._failover_task, self._failback_task)):
            task.cancel()
            await asyncio.wait([task])
        for connection in self._connections:
            connection.close()
