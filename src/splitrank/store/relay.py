"""Shares one process's connection to the store with a node's gateway workers, over a Unix socket.

Equal calls are merged, so the store's load does not grow with the number of workers.
Each call has its own connection, and each of its two messages ends with the sender's side of the stream.
Any process of the node can also subscribe to the shared reads, each of which follows its length.
"""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from splitrank.errors import SplitRankError
from splitrank.runtime.ticks import sleep_until_tick
from splitrank.store.interface import VALUE_POLL_SECONDS, CorruptRecordError, Store, StoreUnavailableError
from splitrank.store.merging import CallMerger
from splitrank.store.remote import RemoteStore
from splitrank.store.shared_reads import ReadFeed, SharedRead, complete_read

# The minimum time between the starts of equal reads.
_READ_INTERVAL_SECONDS = {"get_value": 0.1, "get_local_value": 0.05, "get_range": 0.5}
_VALUE_READS_PER_SECOND = 100  # A client without a token can cause these, by asking for manifests.
_SOCKET_CHECK_INTERVAL_SECONDS = 2.0
_SUBSCRIPTION_REQUEST = b"subscribe"
_LENGTH_BYTES = 4
_READ_DECODER = msgspec.msgpack.Decoder(SharedRead)


class StoreRelay:
    def __init__(
        self,
        store: Store,
        get_range: Callable[..., Awaitable[object]] | None = None,
        writable_prefixes: tuple[str, ...] = (),
        feed: ReadFeed | None = None,
        fetch_snapshot: Callable[[], Awaitable[bytes | None]] | None = None,
        immutable_prefixes: tuple[str, ...] = (),
    ) -> None:
        """`get_range` replaces that of `store`.

        A range under `immutable_prefixes` is read at once, because a removal may be waiting for it.
        """
        self._writable_prefixes, self._immutable_prefixes = writable_prefixes, immutable_prefixes
        self._store = store
        self._feed = feed or ReadFeed()
        self._methods: dict[str, Callable[..., Awaitable[object]]] = {
            "get_value": self._get_value,
            "get_local_value": store.get_local_value,
            "get_range": get_range or store.get_range,
            "wait_for_change": store.wait_for_change,
            "commit": self._commit,
            "get_usage_fraction": store.get_usage_fraction,
            "reclaim_space": store.reclaim_space,
        }
        if fetch_snapshot:
            self._methods["fetch_snapshot"] = fetch_snapshot
        self._merger = CallMerger()
        self._next_value_read_time = 0.0

    async def serve(self, socket_path: Path) -> None:
        """Only the node's user may have access to the directory of `socket_path`."""
        socket_path.unlink(missing_ok=True)
        with contextlib.closing(
            await asyncio.start_unix_server(self._answer_call, socket_path, backlog=4096)
        ):
            while socket_path.exists():
                await sleep_until_tick(_SOCKET_CHECK_INTERVAL_SECONDS)
        raise SplitRankError(f"{socket_path} was deleted")

    async def _answer_call(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # Python 3.11 logs the cancellation of a connection's handler as an error.
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            if (request := await reader.read()) == _SUBSCRIPTION_REQUEST:
                async for message in self._feed.generate_messages():
                    if writer.is_closing():
                        return
                    writer.write(len(message).to_bytes(_LENGTH_BYTES) + message)
                    await writer.drain()
            elif request:
                writer.write(await self._run_call(request))

    async def _run_call(self, request: bytes) -> bytes:
        method_name, *arguments = msgspec.msgpack.decode(request)
        call = functools.partial(self._methods[method_name], *arguments)
        is_immutable = method_name == "get_range" and arguments[0].startswith(self._immutable_prefixes)
        if not is_immutable and (interval_seconds := _READ_INTERVAL_SECONDS.get(method_name)):
            result = self._merger.join_next_call(request, call, interval_seconds)
        else:
            result = self._merger.join_current_call(request, call)
        try:
            return msgspec.msgpack.encode(("", await result))
        except SplitRankError as error:
            return msgspec.msgpack.encode((type(error).__name__, str(error)))

    async def _commit(self, expected: object, puts: dict[str, bytes], deleted_ranges: object) -> bool:
        if expected or deleted_ranges or not all(key.startswith(self._writable_prefixes) for key in puts):
            raise SplitRankError(
                f"a worker may only put keys under {self._writable_prefixes}, got {list(puts)}"
            )
        return await self._store.commit(expected={}, puts=puts)

    async def _get_value(self, key: str) -> bytes | None:
        now = asyncio.get_running_loop().time()
        start_time = max(self._next_value_read_time, now)
        self._next_value_read_time = start_time + 1 / _VALUE_READS_PER_SECOND
        await asyncio.sleep(start_time - now)
        return await self._store.get_value(key)


async def subscribe_to_relay(socket_path: Path, feed: ReadFeed) -> NoReturn:
    """Publish the relay's shared reads to `feed`. The processes of a machine have one monotonic clock."""
    while True:
        with contextlib.suppress(OSError, EOFError):
            reader, writer = await asyncio.open_unix_connection(str(socket_path))
            with contextlib.closing(writer):
                writer.write(_SUBSCRIPTION_REQUEST)
                writer.write_eof()
                read = None
                while True:
                    length = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
                    read = complete_read(read, _READ_DECODER.decode(await reader.readexactly(length)))
                    feed.publish_read(read)
        await sleep_until_tick(VALUE_POLL_SECONDS)


class RelayedStore(RemoteStore):
    """A worker's side of a StoreRelay. A shared `wait_for_change` may time out early."""

    def __init__(self, socket_path: Path) -> None:
        self._socket_path = socket_path

    async def _forward_call(self, method_name: str, *arguments: object) -> Any:
        try:
            reader, writer = await asyncio.open_unix_connection(str(self._socket_path))
            with contextlib.closing(writer):
                writer.write(msgspec.msgpack.encode((method_name, *arguments)))
                writer.write_eof()
                error_name, result = msgspec.msgpack.decode(await reader.read())
        except (OSError, msgspec.DecodeError) as error:
            raise StoreUnavailableError(f"this node's follower process gave no answer: {error}") from error
        if error_name:
            is_corrupt = error_name == CorruptRecordError.__name__
            raise CorruptRecordError(result) if is_corrupt else StoreUnavailableError(result)
        return result

    async def get_local_value(self, key: str) -> bytes | None:
        value: bytes | None = await self._forward_call("get_local_value", key)
        return value

    async def fetch_snapshot(self) -> bytes | None:
        value: bytes | None = await self._forward_call("fetch_snapshot")
        return value

    async def close(self) -> None:
        """No connection outlives its call."""
