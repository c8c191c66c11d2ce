"""A node's aggregator process: a TLS listener in front of its shard aggregators."""

import asyncio
import logging
import math
import ssl
from pathlib import Path

from splitrank.access.gateway_nodes import GatewayAuthenticator
from splitrank.aggregation import metrics
from splitrank.aggregation.index.runs import RunDirectory
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.shard import ShardAggregator
from splitrank.aggregation.transport import (
    WARM_AGGREGATOR_COUNT,
    AppendReply,
    AppendServer,
    create_failure_reply,
    list_aggregators,
)
from splitrank.aggregation.uploads import UploadTable
from splitrank.aggregation.version_records import VersionSource
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.runtime.progress import get_progress_time, record_progress
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.ticks import sleep_until_tick
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.stores import Stores

logger = logging.getLogger(__name__)

_COLD_SHARD_IDLE_SECONDS = 300.0
_TOPOLOGY_INTERVAL_SECONDS = 1.0
_READINESS_INTERVAL_SECONDS = 0.1
_MAX_SLOW_LINK_AGE_SECONDS = 10.0  # The supervisor repeats its measurement while commits are slow.
_SLOW_LINK_RETRY_SECONDS = 60.0


class _AggregatorService:
    """Keeps this node's own shards warm, and loads any other while gateways ask for it."""

    def __init__(
        self,
        config: NodeConfig,
        stores: Stores,
        versions: VersionSource,
        tasks: asyncio.TaskGroup,
        slow_link_path: Path | None,
    ) -> None:
        self._slow_link_path, self._link_retry_time = slow_link_path, -math.inf
        self._config = config
        self._stores = stores
        self._tasks = tasks
        self._versions = versions
        self._shards: dict[int, ShardAggregator] = {}
        self._requested_at: dict[int, float] = {}
        self._run_directory = RunDirectory(config.data_directory)
        tasks.create_task(self._versions.run())
        self._start_warm_shards()

    def _is_warm(self, shard: int) -> bool:
        nodes = list_aggregators(self._config, shard)[:WARM_AGGREGATOR_COUNT]
        return any(node.name == self._config.name for node in nodes)

    def _start_warm_shards(self) -> None:
        for shard in filter(self._is_warm, range(self._config.aggregation.shard_count)):
            self._request_shard(shard)

    async def follow_topology(self) -> None:
        for shard in range(self._config.aggregation.shard_count):
            if shard not in self._shards:  # No aggregator would apply erasures to its runs.
                await self._run_directory.delete_runs(shard)
        while True:
            await sleep_until_tick(_TOPOLOGY_INTERVAL_SECONDS)
            self._start_warm_shards()

    async def report_readiness(self, loading_path: Path, ready_path: Path) -> None:
        """Cover only the shards of this start: a change of the nodes makes every node load at once."""
        ready_path.unlink(missing_ok=True)
        shards, last_progress = list(self._shards), 0
        while loading := [each for key in shards if (each := self._shards.get(key)) and not each.is_loaded]:
            if (progress := sum(each.indexed_sequence for each in loading)) > last_progress:
                record_progress(loading_path)
            last_progress = progress
            await asyncio.sleep(_READINESS_INTERVAL_SECONDS)
        record_progress(ready_path)

    def _request_shard(self, shard: int) -> None:
        self._requested_at[shard] = get_monotonic_time()
        if shard not in self._shards:
            self._tasks.create_task(self._unload_when_idle(shard, self._start_shard(shard)))

    def _start_shard(self, shard: int) -> asyncio.Task[None]:
        log = ShardLog(self._stores, shard)
        self._shards[shard] = ShardAggregator(
            self._config.aggregation, log, self._versions, self._run_directory
        )
        return self._tasks.create_task(self._shards[shard].run())

    async def _unload_when_idle(self, shard: int, task: asyncio.Task[None]) -> None:
        while (delay := self._requested_at[shard] + _COLD_SHARD_IDLE_SECONDS - get_monotonic_time()) > 0:
            await asyncio.sleep(delay)
        task.cancel()
        del self._shards[shard]
        metrics.INDEX_ENTRIES.labels(shard).set(0)
        metrics.PENDING_UPLOADS.labels(shard).set(0)
        await self._run_directory.delete_runs(shard)

    async def submit_uploads(self, shard: int, uploads: UploadTable) -> AppendReply:
        if shard not in self._shards:
            logger.warning("loading shard %d, because a gateway cannot reach its own aggregators", shard)
        self._request_shard(shard)
        # Gateways stay with a busy aggregator, and return to one that passes a probe.
        if len(uploads) or get_monotonic_time() > self._link_retry_time or not self._has_slow_link():
            reply = await self._shards[shard].submit_uploads(uploads)
            if not (reply.is_busy and self._has_slow_link()):
                return reply
            self._link_retry_time = get_monotonic_time() + _SLOW_LINK_RETRY_SECONDS
        return create_failure_reply(f"the link from {self._config.name} to the other store nodes is too slow")

    def _has_slow_link(self) -> bool:
        measured_at = get_progress_time(self._slow_link_path) if self._slow_link_path else 0.0
        return measured_at > max(get_monotonic_time() - _MAX_SLOW_LINK_AGE_SECONDS, 0.0)


async def run_aggregator(
    config: NodeConfig,
    stores: Stores,
    versions: VersionSource,
    readiness_paths: tuple[Path, Path] | None = None,
    slow_link_path: Path | None = None,
) -> None:
    files = SecretFiles(config.secrets_directory)
    context = create_mutual_tls_context(files, is_server=True)
    context.verify_mode = ssl.CERT_OPTIONAL  # A gateway node sends its credential instead.
    authenticator = GatewayAuthenticator(stores.control, files)
    async with asyncio.TaskGroup() as tasks:
        service = _AggregatorService(config, stores, versions, tasks, slow_link_path)
        tasks.create_task(service.follow_topology())
        tasks.create_task(authenticator.run())
        server = AppendServer(config, service.submit_uploads, tasks, authenticator.verify_credential)
        address = config.cluster_listen_host, config.address.aggregator_port
        listener = await asyncio.start_server(server.accept_connection, *address, ssl=context, backlog=1024)
        if readiness_paths:
            tasks.create_task(service.report_readiness(*readiness_paths))
        await server.serve(listener)
