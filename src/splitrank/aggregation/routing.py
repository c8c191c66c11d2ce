"""A gateway's choice of aggregator for one shard. Gateways need not agree: a wrong choice only costs time."""

import asyncio
import logging
import ssl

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
from splitrank.protocol.framing import ProtocolError

logger = logging.getLogger(__name__)

_SILENCE_TIMEOUT_SECONDS = REPLY_DEADLINE_SECONDS + 0.5
_PROBE_INTERVAL_SECONDS = 3.0


class _Connection:
    """Opened on demand. One task uses it at a time."""

    def __init__(self, node: NodeAddress, context: ssl.SSLContext) -> None:
        self.node = node
        self.is_reachable = True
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
            self.is_reachable = False
            return AppendReply(f"no answer ({type(error).__name__}: {error})")
        self.is_reachable = True
        return reply

    def close(self) -> None:
        if self._streams is not None:
            self._streams[1].transport.abort()
            self._streams = None


class ShardRoute:
    def __init__(self, config: NodeConfig, shard: int, context: ssl.SSLContext) -> None:
        self.shard = shard
        self._shard_count = config.aggregation.shard_count
        self._context = context
        self._connections = [_Connection(node, context) for node in list_aggregators(config, shard)]
        self._current = self._connections[0]
        self._probe_task: asyncio.Task[None] | None = None
        self._is_failing = False

    async def send_uploads(self, uploads: UploadTable) -> AppendReply:
        """Make one attempt. After a failure, the next one goes to another aggregator."""
        connection = self._current
        reply = await connection.exchange_messages(AppendRequest(self.shard, self._shard_count, uploads))
        if reply.error:
            if not self._is_failing:
                logger.warning("shard %d failed on %s: %s", self.shard, connection.node.name, reply.error)
            self._replace_connection(connection)
        self._is_failing = bool(reply.error)
        return reply

    def _replace_connection(self, failed: _Connection) -> None:
        """Alternate between the first two reachable nodes, so a store outage loads the shard on no others."""
        reachable = [connection for connection in self._connections if connection.is_reachable]
        others = [connection for connection in reachable[:WARM_AGGREGATOR_COUNT] if connection is not failed]
        if others:
            self._current = others[0]
        elif not reachable:
            self._current = self._connections[(self._connections.index(failed) + 1) % len(self._connections)]
        if self._probe_task is None or self._probe_task.done():
            self._probe_task = asyncio.create_task(self._probe_preferred_nodes())

    async def _probe_preferred_nodes(self) -> None:
        """Return to a more preferred aggregator once it is ready, so that gateways converge on one."""
        request = AppendRequest(self.shard, self._shard_count, UploadTable(b"", []))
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
                probe = _Connection(connection.node, self._context)
                try:
                    reply = await probe.exchange_messages(request)
                finally:
                    probe.close()
                connection.is_reachable = probe.is_reachable
                if not reply.error and self._connections.index(connection) < current_index:
                    self._current = connection
                    break

    async def close(self) -> None:
        if self._probe_task is not None:
            self._probe_task.cancel()
            await asyncio.wait([self._probe_task])
        for connection in self._connections:
            connection.close()
