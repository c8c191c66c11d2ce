"""A gRPC channel on the event loop, for calls with one request. See journal/shared-reads.md.

grpcio's own channel hands each call to three threads, which costs a node more than etcd's work on it.
"""

import asyncio
import contextlib
import functools
import ipaddress
import math
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, Self
from urllib.parse import unquote, urlsplit

import grpc

from splitrank.protocol.addresses import AddressOrder
from splitrank.runtime.events import discard_future
from splitrank.store.http2 import Http2Connection, Request, encode_headers

_CONNECT_TIMEOUT_SECONDS = 2.0
_RECONNECT_DELAY_SECONDS = 0.2
_IDLE_SECONDS = 10.0  # Without a call for this long, a channel stops reconnecting.
# A ping follows one such interval of silence, and the end another. etcd allows one ping in 5 s.
_KEEPALIVE_SECONDS = 6.0
_UNACKNOWLEDGED_TIMEOUT_MS = 5000  # After a partition, a new connection skips TCP's backoff.
_PREFIX_BYTES = 5  # Of a message: whether it is compressed, and its length.

_Metadata = tuple[tuple[str, str], ...]


def create_rpc_error(details: str) -> grpc.aio.AioRpcError:
    """Callers tell errors apart by their `details`, so all have one code."""
    return grpc.aio.AioRpcError(grpc.StatusCode.UNAVAILABLE, None, None, details)


@functools.lru_cache(256)
def _encode_call_headers(url: str, path: str, metadata: _Metadata, timeout: float | None) -> bytes:
    scheme, authority = urlsplit(url)[:2]
    headers = {
        ":method": "POST",
        ":scheme": "https" if scheme == "https" else "http",
        ":path": path,
        ":authority": authority or "localhost",
        "content-type": "application/grpc",
        "te": "trailers",
    } | ({"grpc-timeout": f"{math.ceil(1000 * timeout)}m"} if timeout else {})
    return encode_headers([*headers.items(), *metadata])


class _Call:
    """Sends its request when it is first iterated, and yields the responses."""

    def __init__(
        self, channel: "GrpcChannel", header_block: bytes, message: bytes, decode: Callable[[bytes], Any]
    ) -> None:
        self._channel = channel
        self._request: Request | None = Request(
            header_block, len(message).to_bytes(_PREFIX_BYTES) + message, self
        )
        self._connection: Http2Connection | None = None
        self._decode = decode
        self._buffer = bytearray()
        self._messages: deque[bytes] = deque()
        self._error = ""
        self._waiter: asyncio.Future[None] | None = None
        self.is_streaming = True  # Otherwise only the response's end wakes the caller.

    def receive_data(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= (end := _PREFIX_BYTES + int.from_bytes(buffer[:_PREFIX_BYTES])):
            self._messages.append(bytes(buffer[_PREFIX_BYTES:end]))
            del buffer[:end]
        if self._messages and self.is_streaming:
            self._wake_caller()

    def end_response(self, headers: dict[str, str], error: str) -> None:
        if not error and (headers.get("grpc-status") != "0" or self._buffer):
            error = unquote(headers.get("grpc-message", "")) or f"the response is invalid: {headers}"
        self._request, self._error = None, error
        self._wake_caller()

    def _wake_caller(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def cancel(self) -> None:
        if self._connection and self._request:
            self._connection.cancel_request(self._request)
            self.end_response({}, "the call was cancelled")

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Any:
        if self._request and not self._connection:
            self._connection = await self._channel.get_connection()
            self._connection.send_request(self._request)
        while self._request and not (self._messages and self.is_streaming):
            self._waiter = asyncio.get_running_loop().create_future()
            try:
                await self._waiter
            except asyncio.CancelledError:
                self.cancel()
                raise
        if self._messages and (self.is_streaming or not self._error):
            return self._decode(self._messages.popleft())
        raise create_rpc_error(self._error) if self._error else StopAsyncIteration


class GrpcChannel:
    """Has the methods of `grpc.aio.Channel` that etcd's stubs use. It never repeats a call.

    After a failed attempt to connect, calls fail at once until a later attempt succeeds.
    """

    def __init__(self, url: str, tls_context: ssl.SSLContext | None = None) -> None:
        self._url = url
        self._tls_context = tls_context
        self._connection: Http2Connection | None = None
        self._task: asyncio.Task[None] | None = None  # It connects, and then checks the connection.
        self._attempt_ended = asyncio.Event()
        self._lookup: asyncio.Future[Any] | None = None
        self._address_order = AddressOrder()
        self._tried_address: tuple[str, int] | None = None  # The latest of the current attempt.
        self._connect_error = ""
        self._call_time = 0.0
        self._is_closed = False

    def get_state(self) -> grpc.ChannelConnectivity:
        is_ready = self._connection and self._connection.accepts_requests
        return grpc.ChannelConnectivity.READY if is_ready else grpc.ChannelConnectivity.IDLE

    def unary_unary(
        self, path: str, request_serializer: Any, response_deserializer: Any, **_: object
    ) -> Callable[..., Any]:
        async def call_method(message: Any, *, timeout: float | None = None, metadata: _Metadata = ()) -> Any:
            header_block = _encode_call_headers(self._url, path, metadata, timeout)
            call = _Call(self, header_block, request_serializer(message), response_deserializer)
            call.is_streaming = False
            try:
                async with asyncio.timeout(timeout):
                    return await anext(call)
            except TimeoutError:
                raise create_rpc_error("Deadline Exceeded") from None
            except StopAsyncIteration:
                raise create_rpc_error("the response has no message") from None

        return call_method

    def stream_stream(
        self, path: str, request_serializer: Any, response_deserializer: Any, **_: object
    ) -> Callable[..., _Call]:
        def start_call(messages: Iterator[Any], *, metadata: _Metadata = ()) -> _Call:
            [message], header_block = messages, _encode_call_headers(self._url, path, metadata, None)
            return _Call(self, header_block, request_serializer(message), response_deserializer)

        return start_call

    unary_stream = stream_stream  # The stubs create one such method, which is never called.

    async def get_connection(self) -> Http2Connection:
        if self._connection and self._connection.accepts_requests:
            return self._connection
        self._call_time = asyncio.get_running_loop().time()
        if not self._is_closed and (self._connection or not self._task or self._task.done()):
            self._connection, self._connect_error = None, ""
            self._task = asyncio.create_task(self._keep_connected())
        if not self._connect_error:
            await self._attempt_ended.wait()
        if self._connection and self._connection.accepts_requests:
            return self._connection
        raise create_rpc_error(f"failed to connect: {self._connect_error or 'the connection was closed'}")

    def _end_attempt(self, error: str) -> None:
        self._connect_error = error
        self._attempt_ended.set()
        self._attempt_ended = asyncio.Event()

    async def _keep_connected(self) -> None:
        loop = asyncio.get_running_loop()
        while loop.time() < self._call_time + _IDLE_SECONDS:
            self._tried_address = None
            try:
                async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                    self._connection = connection = await self._open_connection()
            except (OSError, ValueError) as error:
                if self._tried_address:
                    self._address_order.record_failure(*self._tried_address)
                self._end_attempt(str(error) or "timeout")
                await asyncio.sleep(_RECONNECT_DELAY_SECONDS)
            else:
                self._end_attempt("")
                self._check_connection(connection, -1, is_pinged=False)
                return
        self._end_attempt("timeout")

    def _check_connection(self, connection: Http2Connection, frame_count: int, *, is_pinged: bool) -> None:
        is_silent = connection.has_requests and connection.received_frame_count == frame_count
        if is_silent and is_pinged:
            connection.close("the server did not answer a ping")
        elif is_silent:
            connection.send_ping()
        if connection.accepts_requests or connection.has_requests:
            check = functools.partial(self._check_connection, is_pinged=is_silent)
            loop = asyncio.get_running_loop()
            loop.call_later(_KEEPALIVE_SECONDS, check, connection, connection.received_frame_count)

    async def _open_connection(self) -> Http2Connection:
        loop, url = asyncio.get_running_loop(), urlsplit(self._url)
        if url.scheme == "unix":
            _, connection = await loop.create_unix_connection(Http2Connection, url.path)
        else:
            connection = await self._open_tcp_connection(url.hostname or "", url.port or 443)
        try:
            if not await asyncio.shield(connection.is_ready):
                raise ConnectionError(
                    "the server closed the connection; it may refuse this node's certificate"
                )
        except BaseException:
            connection.close("")
            raise
        return connection

    async def _resolve_host(self, host: str) -> list[str]:
        with contextlib.suppress(ValueError):  # A lookup may wait for a thread of the default executor.
            return [str(ipaddress.ip_address(host))]
        if self._lookup is None:  # It outlives an attempt, so that a slow resolver blocks only one thread.
            lookup = asyncio.get_running_loop().getaddrinfo(host, None, type=socket.SOCK_STREAM)
            self._lookup = asyncio.ensure_future(lookup)
        await asyncio.wait([self._lookup])
        finished_lookup, self._lookup = self._lookup, None
        return [address[0] for *_, address in finished_lookup.result()]

    async def _open_tcp_connection(self, host: str, port: int) -> Http2Connection:
        loop, error = asyncio.get_running_loop(), OSError(f"{host} has no address")
        for address in self._address_order.sort_addresses(await self._resolve_host(host), port):
            self._tried_address = address, port
            try:
                transport, connection = await loop.create_connection(
                    Http2Connection,
                    address,
                    port,
                    ssl=self._tls_context,
                    server_hostname=host if self._tls_context else None,
                )
            except OSError as connect_error:
                error = connect_error
                continue
            with contextlib.suppress(AttributeError, OSError):  # Only Linux has the option.
                options = socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MS
                transport.get_extra_info("socket").setsockopt(*options)
            return connection
        raise error

    async def close(self) -> None:
        self._is_closed = True
        for future in filter(None, (self._task, self._lookup)):
            discard_future(future)
        self._end_attempt("the channel is closed")
        if self._connection:
            self._connection.close("the channel is closed")
            await asyncio.sleep(0)  # The transport closes its socket in a callback.
