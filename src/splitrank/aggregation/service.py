"""A node's aggregator process: a mutual TLS listener in front of its shard aggregators."""

import asyncio
import contextlib
import logging
import time

from splitrank.aggregation import metrics
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.shard import ShardAggregator
from splitrank.aggregation.transport import (
    CONNECTION_ERRORS,
    MAX_TABLE_BYTES,
    WARM_AGGREGATOR_COUNT,
    AppendReply,
    AppendRequest,
    list_aggregators,
    read_message,
    write_message,
)
from splitrank.aggregation.version_records import VersionSource
from splitrank.config.node import NodeConfig
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.stores import Stores

logger = logging.getLogger(__name__)

_COLD_SHARD_IDLE_SECONDS = 300.0
_CONNECTION_IDLE_SECONDS = 600.0
_TOPOLOGY_INTERVAL_SECONDS = 1.0


class _AggregatorService:
    """Keeps this node's own shards warm, and loads any other while gateways ask for it."""

    def __init__(
        self, config: NodeConfig, stores: Stores, versions: VersionSource, tasks: asyncio.TaskGroup
    ) -> None:
        self.is_closed = False
        self._config = config
        self._stores = stores
        self._tasks = tasks
        self._versions = versions
        self._shards: dict[int, ShardAggregator] = {}
        self._requested_at: dict[int, float] = {}
        tasks.create_task(self._versions.run())
        self._start_warm_shards()

    def _is_warm(self, shard: int) -> bool:
        nodes = list_aggregators(self._config, shard)[:WARM_AGGREGATOR_COUNT]
        return any(node.name == self._config.name for node in nodes)

    def _start_warm_shards(self) -> None:
        for shard in filter(self._is_warm, range(self._config.aggregation.shard_count)):
            self._request_shard(shard)

    async def follow_topology(self) -> None:
        while True:
            await asyncio.sleep(_TOPOLOGY_INTERVAL_SECONDS)
            self._start_warm_shards()

    def _request_shard(self, shard: int) -> None:
        self._requested_at[shard] = time.monotonic()
        if shard not in self._shards:
            self._tasks.create_task(self._unload_when_idle(shard, self._start_shard(shard)))

    def _start_shard(self, shard: int) -> asyncio.Task[None]:
        log = ShardLog(self._stores, shard)
        self._shards[shard] = ShardAggregator(self._config.aggregation, log, self._versions)
        return self._tasks.create_task(self._shards[shard].run())

    async def _unload_when_idle(self, shard: int, task: asyncio.Task[None]) -> None:
        while (delay := self._requested_at[shard] + _COLD_SHARD_IDLE_SECONDS - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        task.cancel()
        del self._shards[shard]
        metrics.INDEX_ENTRIES.labels(shard).set(0)
        metrics.PENDING_UPLOADS.labels(shard).set(0)

    async def _answer_request(self, request: AppendRequest) -> AppendReply:
        shard, shard_count = request.shard, self._config.aggregation.shard_count
        if request.shard_count != shard_count or shard >= shard_count:
            return AppendReply(f"shard_count is {shard_count}, got shard {shard} of {request.shard_count}")
        if (byte_count := request.uploads.compute_byte_count()) > MAX_TABLE_BYTES:
            return AppendReply(f"uploads must have at most {MAX_TABLE_BYTES} bytes, got {byte_count}")
        if shard not in self._shards:
            logger.warning("loading shard %d, because a gateway cannot reach its own aggregators", shard)
        self._request_shard(shard)
        return await self._shards[shard].submit_uploads(request.uploads)

    def accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.is_closed:  # Its handshake began before the listener was closed.
            writer.transport.abort()
            return
        task = self._tasks.create_task(self._serve_connection(reader, writer))
        task.add_done_callback(lambda _: writer.transport.abort())

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(*CONNECTION_ERRORS):
            while True:
                async with asyncio.timeout(_CONNECTION_IDLE_SECONDS):
                    await writer.drain()
                    request = await read_message(reader, AppendRequest)
                reply = await self._answer_request(request)
                if writer.is_closing():
                    return
                write_message(writer, reply)


async def run_aggregator(config: NodeConfig, stores: Stores, versions: VersionSource) -> None:
    context = create_mutual_tls_context(SecretFiles(config.secrets_directory), is_server=True)
    async with asyncio.TaskGroup() as tasks:
        service = _AggregatorService(config, stores, versions, tasks)
        server = await asyncio.start_server(
            service.accept_connection,
            config.listen_host,
            config.address.aggregator_port,
            ssl=context,
            backlog=1024,
        )
        try:
            await service.follow_topology()
        finally:
            service.is_closed = True
            server.close()
