"""What a gateway node may do to the store. It has no access to etcd."""

import asyncio
import contextlib
from collections.abc import Mapping
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import WSMsgType, hdrs, web

from splitrank.access.formats import CREDENTIALS_NAME, REVOKED_PREFIX
from splitrank.access.gateway_nodes import GatewayAuthenticator, NodeCredentialError
from splitrank.access.records import ACCESS_PREFIX, REVISIONS_KEY
from splitrank.admin.reports import NodeReport, get_report_key
from splitrank.catalog.announcements import LOADED, LOADING, PROGRESS_PREFIX
from splitrank.catalog.blob_contents import CHUNK_PREFIX, ChunkReader
from splitrank.catalog.head import HEAD_KEY
from splitrank.cluster.revoked_registrations import RegistrationWatcher
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.feed_settings.records import SETTINGS_PREFIX, TOKEN_ARMS_PREFIX, read_settings
from splitrank.membership.heartbeats import MEMBERSHIP_PREFIX, Heartbeat, get_heartbeat_key
from splitrank.membership.proxied_store import (
    CATALOG_PREFIX,
    CHUNK_QUEUE_SECONDS,
    MAX_WAIT_SECONDS,
    STORE_PROXY_PATH,
)
from splitrank.membership.store_stream import PING_INTERVAL_SECONDS, STORE_STREAM_PATH
from splitrank.store.interface import (
    CorruptRecordError,
    Store,
    StoreUnavailableError,
    get_prefix_range,
)
from splitrank.store.merging import CallMerger
from splitrank.store.shared_reads import ReadFeed

_READABLE_PREFIXES = (
    *("versions/latest", "versions/records/", "versions/manifests/"),
    *(CATALOG_PREFIX, MEMBERSHIP_PREFIX, "tickets/", SETTINGS_PREFIX),
    *(REVISIONS_KEY, ACCESS_PREFIX + REVOKED_PREFIX, ACCESS_PREFIX + CREDENTIALS_NAME),
)
_READABLE_RANGES = [get_prefix_range(prefix) for prefix in _READABLE_PREFIXES]
_MAX_VALUE_BYTES = 16 << 10
_MAX_RANGE_LENGTH = 4096
_MAX_CATALOG_RANGE_LENGTH = 16  # Its values have up to 256 KiB.
MAX_CONCURRENT_CHUNK_READS = 4
_BATCH_INTERVAL_SECONDS = 0.25
_HEAD_READ_INTERVAL_SECONDS = 0.05  # Gateways read at the same times, and their leases tolerate this delay.
_MAX_BATCH_LENGTH = 32
_PROBE_KEY = "probe"  # It is absent, so no corrupt record can fail its read.
_MAX_PING_BYTES = 64
_SUBSCRIBER_TIMEOUT_SECONDS = 4 * PING_INTERVAL_SECONDS


class _SharedStore:
    """Merges the calls that every gateway node makes, so that etcd's load does not grow with their number."""

    def __init__(self, store: Store) -> None:
        self.direct = store
        self._chunk_reader = ChunkReader(store)
        self._merger = CallMerger()
        self._chunk_reads = asyncio.Semaphore(MAX_CONCURRENT_CHUNK_READS)
        self._pending_writes: dict[str, bytes | None] = {}
        self.has_failed = False  # Whether a call found the store unavailable after the last probe.

    async def require_quorum(self) -> None:
        """After a failure, all calls wait for one read, because each would retry every member for 5 s."""
        if self.has_failed:
            await self._merger.join_current_call("probe", partial(self.direct.get_value, _PROBE_KEY))
            self.has_failed = False

    async def get_value(self, key: str) -> bytes | None:
        read = partial(self.direct.get_value, key)
        if key == HEAD_KEY:
            return await self._merger.join_next_call(key, read, _HEAD_READ_INTERVAL_SECONDS)
        return await read()

    async def get_local_value(self, key: str) -> bytes | None:
        read = partial(self.direct.get_local_value, key)
        return await self._merger.join_current_call(("local", key), read)

    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        read = partial(self._chunk_reader.get_range, start_key, end_key, limit)

        async def read_chunks() -> list[tuple[str, bytes]]:
            """They queue here. In etcd they would delay heartbeats, and be hedged to every member."""
            deadline = get_monotonic_time() + CHUNK_QUEUE_SECONDS
            async with self._chunk_reads:
                if get_monotonic_time() > deadline:
                    raise StoreUnavailableError(f"a chunk read has queued for over {CHUNK_QUEUE_SECONDS} s")
                return await read()

        if start_key.startswith(CHUNK_PREFIX):
            return await self._merger.join_current_call(read.args, read_chunks)
        if start_key.startswith(MEMBERSHIP_PREFIX):
            return await self._merger.join_next_call(read.args, read, _BATCH_INTERVAL_SECONDS)
        return await read()

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        """It may time out early."""
        wait = partial(self.direct.wait_for_change, key, known_value, timeout)
        return await self._merger.join_current_call(wait.args, wait)

    async def write_values(self, values: Mapping[str, bytes | None]) -> bool:
        """None deletes its key."""
        self._pending_writes |= values
        return await self._merger.join_next_call("commit", self._commit_writes, _BATCH_INTERVAL_SECONDS)

    async def _commit_writes(self) -> bool:
        writes, self._pending_writes = list(self._pending_writes.items()), {}
        for start in range(0, len(writes), _MAX_BATCH_LENGTH):
            batch = writes[start : start + _MAX_BATCH_LENGTH]
            await self.direct.commit(
                expected={},
                puts={key: value for key, value in batch if value is not None},
                deleted_ranges=[(key, key + "\0") for key, value in batch if value is None],
            )
        return True


def _check_readable(start_key: str, end_key: str) -> None:
    if not any(start <= start_key < end_key <= end for start, end in _READABLE_RANGES):
        raise SplitRankError(f"a gateway node may not read {start_key[:100]!r}; run commands on a store node")


class _Call(msgspec.Struct, frozen=True, array_like=True):
    """A method of `Store`, with its arguments."""


class _GetValue(_Call, frozen=True, tag="get_value"):
    key: str

    async def run(self, store: _SharedStore, node_name: str) -> object:
        _check_readable(self.key, self.key + "\0")
        return await store.get_value(self.key)


class _GetLocalValue(_Call, frozen=True, tag="get_local_value"):
    key: str

    async def run(self, store: _SharedStore, node_name: str) -> object:
        _check_readable(self.key, self.key + "\0")
        return await store.get_local_value(self.key)


class _GetRange(_Call, frozen=True, tag="get_range"):
    start_key: str
    end_key: str
    limit: Annotated[int, msgspec.Meta(ge=0, le=_MAX_RANGE_LENGTH)]

    async def run(self, store: _SharedStore, node_name: str) -> object:
        _check_readable(self.start_key, self.end_key)
        if self.start_key.startswith(CATALOG_PREFIX) and self.limit > _MAX_CATALOG_RANGE_LENGTH:
            raise SplitRankError(f"limit must be at most {_MAX_CATALOG_RANGE_LENGTH}, got {self.limit}")
        return await store.get_range(self.start_key, self.end_key, self.limit)


class _WaitForChange(_Call, frozen=True, tag="wait_for_change"):
    key: str
    known_value: bytes | None
    timeout: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]

    async def run(self, store: _SharedStore, node_name: str) -> object:
        _check_readable(self.key, self.key + "\0")
        return await store.wait_for_change(self.key, self.known_value, self.timeout)


def _check_node_record(value: bytes, record_type: type[Heartbeat | NodeReport], node_name: str) -> None:
    """Every node decodes these records and computes with their numbers."""
    if len(value) > _MAX_VALUE_BYTES:
        raise SplitRankError(f"a value must have at most {_MAX_VALUE_BYTES} bytes, got {len(value)}")
    record = msgspec.msgpack.decode(value, type=record_type)
    msgspec.json.decode(msgspec.json.encode(record), type=record_type)  # JSON has no NaN or infinity.
    if isinstance(record, Heartbeat) and record.address and record.address.name != node_name:
        raise SplitRankError(f"{node_name} may not announce the node {record.address.name!r}")


class _Commit(_Call, frozen=True, tag="commit"):
    expected: dict[str, bytes | None]
    puts: dict[str, bytes]
    deleted_ranges: list[tuple[str, str]]

    async def run(self, store: _SharedStore, node_name: str) -> object:
        own_types: dict[str, type[Heartbeat | NodeReport]] = {
            get_heartbeat_key(node_name): Heartbeat,
            get_report_key(node_name): NodeReport,
        }
        refused_keys = list(self.expected)
        refused_keys += [key for key, end in self.deleted_ranges if key not in own_types or end != key + "\0"]
        for key, value in self.puts.items():
            if key in own_types:
                _check_node_record(value, own_types[key], node_name)
            elif key == PROGRESS_PREFIX + node_name and value in (LOADING, LOADED):
                continue
            elif value != b"1" or all(
                key != TOKEN_ARMS_PREFIX + name for name in (await read_settings(store.direct)).experiments
            ):
                refused_keys.append(key)
        if refused_keys:
            raise SplitRankError(
                f"a gateway node may not write {refused_keys[0][:100]!r}; run commands on a store node"
            )
        return await store.write_values({key: None for key, _ in self.deleted_ranges} | self.puts)


_CALL_DECODER = msgspec.msgpack.Decoder(_GetValue | _GetLocalValue | _GetRange | _WaitForChange | _Commit)


def _get_credential(request: web.Request) -> bytes:
    return request.headers.get(hdrs.AUTHORIZATION, "").removeprefix("Node ").encode(errors="replace")


def create_store_proxy_route(store: Store, authenticator: GatewayAuthenticator) -> web.RouteDef:
    shared_store = _SharedStore(store)
    watcher = RegistrationWatcher(authenticator, shared_store.write_values)

    async def handle_request(request: web.Request) -> web.Response:
        credential = _get_credential(request)
        try:
            node_name = authenticator.verify_credential(credential).name
            call = _CALL_DECODER.decode(await request.read())
            if not isinstance(call, _GetLocalValue):
                await shared_store.require_quorum()
            if isinstance(call, _Commit) and get_heartbeat_key(node_name) in call.puts:
                watcher.record_heartbeat(node_name, credential)
            result = await call.run(shared_store, node_name)
            authenticator.verify_credential(credential)  # It may have been revoked during a wait.
        except NodeCredentialError as error:
            raise web.HTTPUnauthorized(text=str(error)) from error
        except StoreUnavailableError as error:
            shared_store.has_failed = True
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        except CorruptRecordError as error:
            raise web.HTTPBadGateway(text=str(error)) from error
        except (SplitRankError, msgspec.DecodeError, ValueError) as error:
            raise web.HTTPForbidden(text=str(error)) from error
        return web.Response(body=msgspec.msgpack.encode(result))

    return web.post(STORE_PROXY_PATH, handle_request)


def create_stream_route(feed: ReadFeed, authenticator: GatewayAuthenticator) -> web.RouteDef:
    async def send_reads(socket: web.WebSocketResponse, credential: bytes) -> None:
        with contextlib.suppress(SplitRankError, OSError):
            async for message in feed.generate_messages():
                authenticator.verify_credential(credential)
                await socket.send_bytes(message)
        await socket.close()

    async def handle_request(request: web.Request) -> web.WebSocketResponse:
        try:
            authenticator.verify_credential(credential := _get_credential(request))
        except SplitRankError as error:
            raise web.HTTPUnauthorized(text=str(error)) from error
        socket = web.WebSocketResponse(
            timeout=0,
            receive_timeout=_SUBSCRIBER_TIMEOUT_SECONDS,
            compress=False,
            max_msg_size=_MAX_PING_BYTES,
        )
        try:
            await socket.prepare(request)
        except OSError as error:  # The gateway node has stopped waiting.
            raise web.HTTPRequestTimeout from error
        sender = asyncio.create_task(send_reads(socket, credential))
        try:
            with contextlib.suppress(OSError):
                while (await socket.receive()).type is WSMsgType.BINARY:
                    await socket.send_bytes(msgspec.msgpack.encode(get_monotonic_time()))
        finally:
            sender.cancel()
        return socket

    return web.get(STORE_STREAM_PATH, handle_request)
