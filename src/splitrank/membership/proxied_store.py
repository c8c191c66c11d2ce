"""A gateway node's access to the control group, through the store nodes' proxies."""

import asyncio
import math
import zlib
from collections.abc import Awaitable
from http import HTTPStatus
from typing import Any

import aiohttp
import msgspec

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.config.store import MAX_LOG_GROUP_COUNT
from splitrank.environment import get_monotonic_time, get_random
from splitrank.errors import SplitRankError
from splitrank.membership.topology import get_topology
from splitrank.runtime.secrets import SecretFiles, read_secret
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.interface import CorruptRecordError, StoreUnavailableError
from splitrank.store.remote import RemoteStore
from splitrank.store.shared_reads import ReadFeed

STORE_PROXY_PATH = "/v1/gateways/store"
MAX_WAIT_SECONDS = 2.5  # Of one request, because a silent store node is noticed only after it.
CATALOG_PREFIX = "catalog/"  # Its ranges hold the chunks of blobs.
CHUNK_QUEUE_SECONDS = 5.0  # A chunk read may queue this long. Hedging it earlier would multiply the load.
_TIMEOUT_SECONDS = 6.0  # Exceeds the store node's own, so that its error arrives.
_HEDGE_DELAY_SECONDS = 0.5
_FAILBACK_INTERVAL_SECONDS = 10.0
# In an outage, a process sends one call in this time. It is longer if a stream will report the end.
_PROBE_SECONDS = 1.0
_STREAMED_PROBE_SECONDS = 8.0
_ERROR_BY_STATUS: dict[int, type[SplitRankError]] = {
    HTTPStatus.FORBIDDEN: SplitRankError,
    HTTPStatus.BAD_GATEWAY: CorruptRecordError,
}


class NodeRevokedError(StoreUnavailableError):
    """A majority of the store nodes refuses this gateway node's credential."""


def has_stream_port(config: NodeConfig) -> bool:
    """Otherwise gateway nodes poll the supervisors, and no node starts from a snapshot."""
    return config.store.backend == "etcd" and config.store.log_group_count < MAX_LOG_GROUP_COUNT


def get_stream_port(node: NodeAddress) -> int:
    """Return the port of a store node's follower. It is that of the last log group, so firewalls open it."""
    return node.get_etcd_client_port(MAX_LOG_GROUP_COUNT)


def list_store_nodes(config: NodeConfig) -> list[NodeAddress]:
    """Return them in this gateway node's order of preference, which spreads gateway nodes over them."""
    nodes = list(get_topology(config).nodes)
    offset = zlib.crc32(config.name.encode()) % len(nodes)
    return nodes[offset:] + nodes[:offset]


def create_node_session(config: NodeConfig) -> aiohttp.ClientSession:
    files = SecretFiles(config.secrets_directory)
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=create_mutual_tls_context(files, is_server=False)),
        headers={"Authorization": f"Node {read_secret(files.node_credential).decode()}"},
    )


class ProxiedStore(RemoteStore):
    """Every call that the proxy permits is idempotent, so a late one is hedged.

    A call goes to the follower process that sends `feed`. Other store nodes are asked at their supervisors,
    which every release runs.
    """

    def __init__(self, config: NodeConfig, feed: ReadFeed | None = None) -> None:
        self._config = config
        self._feed = feed or ReadFeed()
        self.quota_bytes = config.store.quota_bytes
        self._session = create_node_session(config)
        self._responsive_node: NodeAddress | None = None
        self._failback_time = self._probe_time = 0.0
        self._outage_cause = ""  # From a call that no store node served, until one does.

    def _list_endpoints(self, *, prefers_source: bool = False) -> list[tuple[NodeAddress, int]]:
        """Without `prefers_source`, a node that answered sooner than the first stays ahead for a while."""
        is_recent = get_monotonic_time() < self._failback_time and not prefers_source
        first_node = self._responsive_node if is_recent else None
        source_name = (read := self._feed.get_live_read()) and read.source_name
        nodes = list_store_nodes(self._config)
        return [
            (
                node,
                get_stream_port(node) if node.name == source_name else node.store_report_port,
            )
            for node in sorted(nodes, key=lambda node: (node != first_node, node.name != source_name))
        ]

    async def _wait_for_retry_budget(self) -> None:
        """Raise in an outage, unless a probe is due. So the store nodes get fewer calls than otherwise."""
        if not self._outage_cause or self._feed.get_live_read():
            return
        if get_monotonic_time() < self._probe_time and await self._feed.wait_for_read(_PROBE_SECONDS):
            return
        if self._outage_cause and get_monotonic_time() < self._probe_time:
            raise StoreUnavailableError(self._outage_cause)
        interval_seconds = _STREAMED_PROBE_SECONDS if self._feed.latest else _PROBE_SECONDS
        self._probe_time = get_monotonic_time() + interval_seconds * get_random().uniform(0.5, 1)

    async def _send_request(self, node: NodeAddress, port: int, request: bytes) -> tuple[int, bytes]:
        url = f"https://{node.host}:{port}{STORE_PROXY_PATH}"
        try:
            async with self._session.post(url, data=request) as response:
                return response.status, await response.read()
        except (aiohttp.ClientError, OSError) as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, str(error).encode()

    async def _wait_for_other_source(self, asked_names: set[str]) -> tuple[NodeAddress, int]:
        """Return the feed's source once it is not among `asked_names`, whose nodes may then be lost."""
        while True:
            if await self._feed.wait_for_read(_TIMEOUT_SECONDS) and self._feed.get_live_read():
                endpoint = self._list_endpoints(prefers_source=True)[0]
                if endpoint[0].name not in asked_names:
                    return endpoint

    def read_local_values(self, key: str) -> list[Awaitable[bytes | None]]:
        """Return a call of `get_local_value` at each store node. It gives None if that fails."""
        request = msgspec.msgpack.encode(("get_local_value", key))

        async def read_value(node: NodeAddress, port: int) -> bytes | None:
            status, body = await self._send_request(node, port, request)
            return msgspec.msgpack.decode(body, type=bytes | None) if status == HTTPStatus.OK else None

        return [read_value(*endpoint) for endpoint in self._list_endpoints()]

    async def _forward_call(self, method_name: str, *arguments: object, wait_seconds: float = 0.0) -> Any:
        request = msgspec.msgpack.encode((method_name, *arguments))
        await self._wait_for_retry_budget()
        prefers_source = bool(wait_seconds and self._feed.get_live_read())
        idle_nodes, cause = self._list_endpoints(prefers_source=prefers_source), "no answer"
        first_node, deadline = idle_nodes[0][0], get_monotonic_time() + wait_seconds + _TIMEOUT_SECONDS
        attempts: dict[asyncio.Task[tuple[int, bytes]], NodeAddress] = {}
        min_refusal_count, refusal_count = len(idle_nodes) // 2 + 1, 0
        # A call that may wait is hedged late, so it also follows the feed to another store node.
        asked_names: set[str] = set()
        source_changes = (
            [asyncio.create_task(self._wait_for_other_source(asked_names))] if wait_seconds else []
        )
        try:
            while (idle_nodes or attempts) and (remaining_seconds := deadline - get_monotonic_time()) > 0:
                if idle_nodes:
                    node, port = idle_nodes.pop(0)
                    asked_names.add(node.name)
                    attempts[asyncio.create_task(self._send_request(node, port, request))] = node
                timeout = min(wait_seconds + _HEDGE_DELAY_SECONDS, remaining_seconds)
                tasks: list[asyncio.Task[Any]] = [*attempts, *source_changes]
                await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                if source_changes and source_changes[0].done():
                    source = source_changes.pop().result()
                    idle_nodes = [source, *(each for each in idle_nodes if each[0] != source[0])]
                for attempt in [attempt for attempt in attempts if attempt.done()]:
                    node, (status, body) = attempts.pop(attempt), attempt.result()
                    if status == HTTPStatus.OK:
                        self._outage_cause = ""
                        if node != first_node:
                            self._responsive_node = node
                            self._failback_time = get_monotonic_time() + _FAILBACK_INTERVAL_SECONDS
                        return msgspec.msgpack.decode(body)
                    cause = f"{node.name}: {body.decode(errors='replace')}"
                    refusal_count += status == HTTPStatus.UNAUTHORIZED
                    if refusal_count >= min_refusal_count:
                        self._outage_cause = ""
                        raise NodeRevokedError(f"no store node served this gateway node ({cause})")
                    if status in _ERROR_BY_STATUS:
                        raise _ERROR_BY_STATUS[status](cause)
        finally:
            for task in (*attempts, *source_changes):
                task.cancel()
        self._outage_cause = f"no store node served this gateway node ({cause})"
        raise StoreUnavailableError(self._outage_cause)

    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        wait_seconds = CHUNK_QUEUE_SECONDS if start_key.startswith(CATALOG_PREFIX) else 0.0
        entries = await self._forward_call("get_range", start_key, end_key, limit, wait_seconds=wait_seconds)
        return [(key, value) for key, value in entries]

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        """It may time out early. All nodes send equal requests, which the proxy merges."""
        request_count = max(math.ceil(timeout / MAX_WAIT_SECONDS), 1)
        seconds = min(timeout / request_count, MAX_WAIT_SECONDS)
        for _ in range(request_count):
            value: bytes | None = await self._forward_call(
                "wait_for_change", key, known_value, seconds, wait_seconds=seconds
            )
            if value != known_value:
                break
        return value

    async def close(self) -> None:
        await self._session.close()
