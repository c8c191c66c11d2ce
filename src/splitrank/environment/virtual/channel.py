"""gRPC over a virtual stream, whose payloads are the messages themselves."""

import asyncio
import itertools
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, Self

import grpc

from splitrank.environment.virtual.network import parse_url

_CONNECT_TIMEOUT_SECONDS = 2.0
_RECONNECT_DELAY_SECONDS = 0.5


class RpcRequest(NamedTuple):
    call_id: int
    method: str  # Without the service's name. Empty to cancel the call.
    message: Any = None
    metadata: object = None


class RpcResponse(NamedTuple):
    call_id: int
    message: Any  # A string is the detail of an error.


def _create_error(details: str) -> grpc.aio.AioRpcError:
    return grpc.aio.AioRpcError(grpc.StatusCode.UNAVAILABLE, None, None, details)


class _StreamingCall:
    """A stream of one request and one response."""

    def __init__(self, response: asyncio.Task[Any]) -> None:
        self._responses = [response]
        self.cancel = response.cancel

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Any:
        if not self._responses:
            raise StopAsyncIteration
        return await self._responses.pop()


class VirtualChannel(asyncio.Protocol):
    """Has the methods of `grpc.aio.Channel`."""

    def __init__(self, url: str) -> None:
        self._address: Any = parse_url(url)
        self._loop = asyncio.get_running_loop()
        self._transport: Any = None
        self._is_connecting = False
        self._reconnect_time = 0.0
        self._call_ids = itertools.count()
        self._calls: dict[int, tuple[RpcRequest, asyncio.Future[Any]]] = {}

    def get_state(self) -> grpc.ChannelConnectivity:
        return grpc.ChannelConnectivity.READY if self._transport else grpc.ChannelConnectivity.IDLE

    def unary_unary(self, path: str, **_: object) -> Callable[..., Any]:
        method = path.rpartition("/")[2]
        return lambda message, **options: self._call_method(method, message, **options)

    def stream_stream(self, path: str, **_: object) -> Callable[..., _StreamingCall]:
        def start_call(messages: Iterator[Any], **options: Any) -> _StreamingCall:
            return _StreamingCall(self._loop.create_task(self.unary_unary(path)(next(messages), **options)))

        return start_call

    unary_stream = unary_unary

    async def _call_method(
        self, method: str, message: Any, *, timeout: float | None = None, metadata: object = None
    ) -> Any:
        call_id, future = next(self._call_ids), self._loop.create_future()
        request = RpcRequest(call_id, method, message, metadata)
        if self._transport:
            self._transport.write(request)
        elif self._loop.time() < self._reconnect_time:
            raise _create_error("failed to connect to all addresses")
        elif not self._is_connecting:
            self._is_connecting = True
            self._loop.create_task(self._connect())
        self._calls[call_id] = request, future
        expiry = RpcResponse(call_id, "Deadline Exceeded")
        timer = self._loop.call_later(timeout, self.data_received, expiry) if timeout else None
        try:
            response = await future
        finally:
            if timer:
                timer.cancel()
            if self._calls.pop(call_id, None) and self._transport:
                self._transport.write(RpcRequest(call_id, ""))
        if isinstance(response, str):
            raise _create_error(response)
        return response

    async def _connect(self) -> None:
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                await self._loop.create_connection(lambda: self, *self._address)
        except OSError as error:
            self._reconnect_time = self._loop.time() + _RECONNECT_DELAY_SECONDS
            self.connection_lost(error)
        self._is_connecting = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        for request, _ in self._calls.values():
            self._transport.write(request)

    def data_received(self, data: Any) -> None:
        if (call := self._calls.pop(data.call_id, None)) and not call[1].done():
            call[1].set_result(data.message)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        for call_id in list(self._calls):
            self.data_received(RpcResponse(call_id, "Socket closed"))

    async def close(self) -> None:
        if self._transport:
            self._transport.close()
