"""Shares one process's connection to the store with a node's gateway workers, over a Unix socket.

Equal calls are merged, so the store's load does not grow with the number of workers.
Each call has its own connection, and each of its two messages ends with the sender's side of the stream.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from splitrank.errors import SplitRankError
from splitrank.store.interface import CorruptRecordError, Store, StoreUnavailableError

# The minimum time between the starts of equal reads. A read joins only one that has not started yet, so it
# stays linearizable.
_READ_INTERVAL_SECONDS = {"get_value": 0.1, "get_range": 0.5}
_VALUE_READS_PER_SECOND = 100  # A client without a token can cause these, by asking for manifests.
_SOCKET_CHECK_INTERVAL_SECONDS = 2.0

ResultT = TypeVar("ResultT")


class StoreRelay:
    def __init__(
        self,
        store: Store,
        get_range: Callable[..., Awaitable[object]] | None = None,
        writable_prefixes: tuple[str, ...] = (),
    ) -> None:
        """`get_range` replaces that of `store`."""
        self._writable_prefixes = writable_prefixes
        self._store = store
        self._readers: dict[str, Callable[..., Awaitable[object]]] = {
            "get_value": store.get_value,
            "get_range": get_range or store.get_range,
        }
        self._joinable_calls: dict[bytes, asyncio.Task[bytes]] = {}  # By request.
        self._cooldowns: dict[bytes, asyncio.Task[None]] = {}
        self._next_value_read_time = 0.0

    async def serve(self, socket_path: Path) -> None:
        """Only the node's user may have access to the directory of `socket_path`."""
        socket_path.unlink(missing_ok=True)
        with contextlib.closing(
            await asyncio.start_unix_server(self._answer_call, socket_path, backlog=4096)
        ):
            while socket_path.exists():
                await asyncio.sleep(_SOCKET_CHECK_INTERVAL_SECONDS)
        raise SplitRankError(f"{socket_path} was deleted")

    async def _answer_call(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # Python 3.11 logs the cancellation of a connection's handler as an error.
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            if request := await reader.read():
                if request not in self._joinable_calls:
                    self._joinable_calls[request] = asyncio.create_task(self._run_call(request))
                writer.write(await asyncio.shield(self._joinable_calls[request]))

    async def _run_call(self, request: bytes) -> bytes:
        method_name, *arguments = msgspec.msgpack.decode(request)
        try:
            try:
                if method_name == "wait_for_change":
                    return msgspec.msgpack.encode(("", await self._store.wait_for_change(*arguments)))
                if method_name == "put_values":
                    return msgspec.msgpack.encode(("", await self._put_values(*arguments)))
                await self._wait_until_read_due(request, method_name)
            finally:
                del self._joinable_calls[request]
            return msgspec.msgpack.encode(("", await self._readers[method_name](*arguments)))
        except SplitRankError as error:
            return msgspec.msgpack.encode((type(error).__name__, str(error)))

    async def _put_values(self, puts: dict[str, bytes]) -> bool:
        if not all(key.startswith(self._writable_prefixes) for key in puts):
            raise SplitRankError(f"a worker may write only under {self._writable_prefixes}, got {list(puts)}")
        return await self._store.commit(expected={}, puts=puts)

    async def _wait_until_read_due(self, request: bytes, method_name: str) -> None:
        if request in self._cooldowns:
            await asyncio.wait([self._cooldowns[request]])  # Resumes only after its done callback.
        if method_name == "get_value":
            now = asyncio.get_running_loop().time()
            start_time = max(self._next_value_read_time, now)
            self._next_value_read_time = start_time + 1 / _VALUE_READS_PER_SECOND
            await asyncio.sleep(start_time - now)
        self._cooldowns[request] = asyncio.create_task(asyncio.sleep(_READ_INTERVAL_SECONDS[method_name]))
        self._cooldowns[request].add_done_callback(lambda _: self._cooldowns.pop(request))


class RelayedStore(Store):
    """A worker's side of a StoreRelay. A shared `wait_for_change` may time out early."""

    def __init__(self, socket_path: Path) -> None:
        self._socket_path = socket_path

    async def get_value(self, key: str) -> bytes | None:
        return await self._call_relay(bytes, "get_value", key)

    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        return await self._call_relay(list[tuple[str, bytes]], "get_range", start_key, end_key, limit) or []

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        return await self._call_relay(bytes, "wait_for_change", key, known_value, timeout)

    async def _call_relay(self, result_type: type[ResultT], *request: Any) -> ResultT | None:
        try:
            reader, writer = await asyncio.open_unix_connection(str(self._socket_path))
            with contextlib.closing(writer):
                writer.write(msgspec.msgpack.encode(request))
                writer.write_eof()
                error_name, result = msgspec.msgpack.decode(await reader.read())
        except (OSError, msgspec.DecodeError) as error:
            raise StoreUnavailableError(f"this node's follower process gave no answer: {error}") from error
        if error_name:
            is_corrupt = error_name == CorruptRecordError.__name__
            raise CorruptRecordError(result) if is_corrupt else StoreUnavailableError(result)
        return None if result is None else msgspec.convert(result, result_type)

    async def commit(
        self,
        *,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        if expected or deleted_ranges:
            raise NotImplementedError("a RelayedStore commits unconditional puts only")
        return bool(await self._call_relay(bool, "put_values", puts))

    async def get_usage_fraction(self) -> float:
        raise NotImplementedError("a RelayedStore does no maintenance")

    async def reclaim_space(self) -> None:
        raise NotImplementedError("a RelayedStore does no maintenance")

    async def close(self) -> None:
        """No connection outlives its call."""
