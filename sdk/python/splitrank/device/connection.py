"""One HTTP/1.1 connection, and one UDP socket.

TLS runs over memory buffers, because asyncio's takes 256 KB a connection.
"""

import asyncio
import contextlib
import ipaddress
import socket
import ssl
import struct
from collections.abc import Awaitable, Callable
from typing import NamedTuple, cast

import httptools

from splitrank.device.gateways import Endpoint
from splitrank.protocol.addresses import AddressOrder
from splitrank.protocol.messages import CONTENT_TYPE, MAX_RESPONSE_BYTES

_MAX_HEADER_BYTES = 16384
_TLS_RECORD_BYTES = 16384
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_ADDRESS_ORDERS = {socket.SOCK_STREAM: AddressOrder(), socket.SOCK_DGRAM: AddressOrder()}


class HttpResponse(NamedTuple):
    status: int
    body: bytes
    wire: bytes  # Status line, headers and body, as received after decryption.


def format_request(endpoint: Endpoint, path: str, body: bytes) -> bytes:
    """Return every byte that the device sends for one request."""
    head = (
        f"POST {endpoint.path_prefix}{path} HTTP/1.1\r\nHost: {endpoint.authority}\r\n"
        f"Content-Type: {CONTENT_TYPE}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    return head.encode() + body


def format_download_request(endpoint: Endpoint, path: str, offset: int) -> bytes:
    range_line = f"Range: bytes={offset}-\r\n" if offset else ""
    head = f"GET {endpoint.path_prefix}{path} HTTP/1.1\r\nHost: {endpoint.authority}\r\n{range_line}\r\n"
    return head.encode()


class _ResponseParser:
    """Collects one response from httptools' callbacks."""

    def __init__(self, on_chunk: Callable[[int, bytes], None] | None = None) -> None:
        self._on_chunk = on_chunk
        self._parser = httptools.HttpResponseParser(self)
        self._wire = bytearray()
        self._body = bytearray()
        self.response: HttpResponse | None = None
        self.is_keep_alive = False

    def feed(self, received: bytes) -> None:
        self._wire += received
        if len(self._wire) > MAX_RESPONSE_BYTES + _MAX_HEADER_BYTES:
            raise ConnectionError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        try:
            self._parser.feed_data(received)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise ConnectionError(f"invalid HTTP response: {error}") from error

    def release(self) -> None:
        del self._parser  # It refers to this object; without the cycle both are freed at once.

    def on_body(self, chunk: bytes) -> None:
        if self._on_chunk is None:
            self._body += chunk
        elif self.response is None:
            self._on_chunk(self._parser.get_status_code(), chunk)

    def on_message_complete(self) -> None:
        if self.response is None:
            self.response = HttpResponse(self._parser.get_status_code(), bytes(self._body), bytes(self._wire))
            self.is_keep_alive = self._parser.should_keep_alive()


class _HostSocket:
    """If it closes without an answer, the next socket of its type prefers another address of the host."""

    endpoint: Endpoint
    _socket_type: socket.SocketKind
    _unanswered_address: str | None = None

    async def _connect_to_host(self, connect_to_address: Callable[[str], Awaitable[object]]) -> None:
        host, port = self.endpoint.host, self.endpoint.port
        if _is_ip_address(host):
            await connect_to_address(host)
            return
        entries = await asyncio.get_running_loop().getaddrinfo(host, port, type=self._socket_type)
        addresses = (_format_address(*address) for *_, address in entries)
        error = OSError(f"{host} has no address")
        for address in _ADDRESS_ORDERS[self._socket_type].sort_addresses(addresses, port):
            self._unanswered_address = address
            try:
                await connect_to_address(address)
                return
            except OSError as connect_error:
                error = connect_error
        raise error

    def _record_missing_answer(self) -> None:
        if self._unanswered_address is not None:
            _ADDRESS_ORDERS[self._socket_type].record_failure(self._unanswered_address, self.endpoint.port)
            self._unanswered_address = None


def _format_address(host: object, _port: object, _flow_info: int = 0, scope_id: int = 0) -> str:
    """A link-local IPv6 address is reachable only with its scope."""
    return f"{host}%{scope_id}" if scope_id else str(host)


def _is_ip_address(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return bool(ipaddress.ip_address(host))
    return False


class Connection(_HostSocket, asyncio.Protocol):
    """Each coroutine takes one round trip and raises OSError on failure.

    A simulator subclasses it to record bytes and to inject delay or loss.
    """

    _socket_type = socket.SOCK_STREAM

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self.is_open = False
        self.on_progress: Callable[[], None] | None = None  # Called when bytes of a response arrive.
        self.on_chunk: Callable[[int, bytes], None] | None = None  # Takes the next response's body.
        self.tls: ssl.SSLObject | None = None
        self._transport: asyncio.Transport | None = None
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._waiter: asyncio.Future[None] | None = None

    async def connect(self) -> None:
        loop, port = asyncio.get_running_loop(), self.endpoint.port
        await self._connect_to_host(lambda address: loop.create_connection(lambda: self, address, port))

    async def start_tls(self, context: ssl.SSLContext) -> None:
        self.tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname=self.endpoint.host)
        while True:
            try:
                self.tls.do_handshake()
                return  # The Finished message leaves with the request, in one packet.
            except ssl.SSLWantReadError:
                self._write(self._outgoing.read())
                await self._wait_for_bytes()

    async def exchange(self, request: bytes) -> HttpResponse:
        """Send `request`, the output of `format_request`, and return its response."""
        if self.tls is not None:
            self.tls.write(request)
            request = self._outgoing.read()
        self._write(request)
        parser = _ResponseParser(self.on_chunk)
        try:
            while parser.response is None:
                await self._wait_for_bytes()
                if received := self._read():
                    self._unanswered_address = None
                    parser.feed(received)
                    if self.on_progress is not None:
                        self.on_progress()
        finally:
            parser.release()
        if not parser.is_keep_alive:
            self.close()
        return parser.response

    def close(self) -> None:
        self._record_missing_answer()
        if self._transport is not None and not self._transport.is_closing():
            if self.tls is not None and self.tls.version() is None:
                # Otherwise the kernel keeps retransmitting the ClientHello to an overloaded gateway.
                raw_socket = self._transport.get_extra_info("socket")
                raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            self._transport.abort()
        self.is_open = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.is_open = True

    def data_received(self, data: bytes) -> None:
        self._incoming.write(data)
        if self._incoming.pending > MAX_RESPONSE_BYTES or (self._waiter is None and self.tls is None):
            self.close()  # Bytes that no request asked for.
        self._wake()

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self._transport = None
        self._wake()

    def _wake(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _write(self, outgoing: bytes) -> None:
        if self._transport is not None and self.is_open:
            self._transport.write(outgoing)

    def _read(self) -> bytes:
        if self.tls is None:
            return self._incoming.read()
        chunks = []
        with contextlib.suppress(ssl.SSLWantReadError):
            while chunk := self.tls.read(_TLS_RECORD_BYTES):
                chunks.append(chunk)
            self.close()  # The peer sent close_notify.
            self._incoming.read()
        return b"".join(chunks)

    async def _wait_for_bytes(self) -> None:
        while not self._incoming.pending:
            if not self.is_open:
                raise ConnectionError(f"{self.endpoint.authority} closed the connection")
            self._waiter = asyncio.get_running_loop().create_future()
            try:
                await self._waiter
            finally:
                self._waiter = None


class DatagramSocket(_HostSocket, asyncio.DatagramProtocol):
    """A UDP socket that is connected to one gateway. A simulator subclasses it like `Connection`."""

    _socket_type = socket.SOCK_DGRAM
    _has_sent = False

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self._transport: asyncio.DatagramTransport | None = None
        self._received: asyncio.Queue[bytes | Exception] = asyncio.Queue()

    async def connect(self) -> str:
        """Return the local IP address. No packet is sent."""

        async def connect_to_address(address: str) -> None:
            self._transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
                lambda: self, remote_addr=(address, self.endpoint.port)
            )

        await self._connect_to_host(connect_to_address)
        assert self._transport is not None
        return str(self._transport.get_extra_info("sockname")[0])

    def send(self, datagram: bytes) -> None:
        if self._transport is not None:
            self._has_sent = True
            self._transport.sendto(datagram)

    async def receive(self) -> bytes:
        """Raise OSError if a send failed, or caused an ICMP error."""
        if isinstance(received := await self._received.get(), Exception):
            raise received
        return received

    def close(self) -> None:
        if self._has_sent:
            self._record_missing_answer()
        if self._transport is not None:
            self._transport.close()
            self._transport = None

    def datagram_received(self, data: bytes, addr: object) -> None:
        self._unanswered_address = None
        self._received.put_nowait(data)

    def error_received(self, exc: Exception) -> None:
        self._received.put_nowait(exc)
