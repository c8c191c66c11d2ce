"""One attempt over HTTPS or datagrams. It has no timeout: the caller cancels it."""

import contextlib
import re
import ssl
from collections.abc import Callable, Iterator
from functools import cache
from http import HTTPStatus
from pathlib import Path
from urllib.parse import urlsplit

from splitrank.device.connection import Connection, DatagramSocket, format_download_request, format_request
from splitrank.device.exchange import DatagramAttempt, Download, Request, Response
from splitrank.device.gateways import Endpoint, parse_endpoint
from splitrank.errors import SplitRankError
from splitrank.protocol.datagrams import TICKETS_HEADER, parse_tickets
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import SYNC_PATH, GatewayAddress
from splitrank.protocol.refusals import RefusalCode

_TICKETS_PATTERN = re.compile(rf"\r\n{TICKETS_HEADER}:[ \t]*([\w=-]+)".encode(), re.IGNORECASE)
# Behind a load balancer, only a new connection reaches another node.
_NODE_REFUSALS = (RefusalCode.RETRY_ELSEWHERE, RefusalCode.UNAVAILABLE)


class TransportError(SplitRankError):
    """The gateway did not answer. The request may or may not have been processed."""


@cache
def create_tls_context(ca_certificate: Path | str | None = None) -> ssl.SSLContext:
    """Return the shared context that trusts the file `ca_certificate`, or by default the system's roots."""
    context = ssl.create_default_context(cafile=ca_certificate)
    # Every gateway and load balancer accepts this group. A default that they refuse costs a round trip.
    context.set_ecdh_curve("prime256v1")
    return context


def _get_endpoint(request: Request) -> Endpoint:
    return parse_endpoint(request.get_url(request.gateways[0]))


def _check_not_erased(request: Request) -> None:
    if request.is_erased and request.is_erased():
        raise TransportError("a logout or a withdrawal of consent has deleted the upload")


@contextlib.contextmanager
def _translate_errors(endpoint: Endpoint) -> Iterator[None]:
    try:
        yield
    except (OSError, UnicodeError, ProtocolError) as error:  # UnicodeError: an invalid host name.
        raise TransportError(f"{endpoint.authority}: {error!r}") from error


class Transport:
    """Serves one device, and keeps one idle connection. With `create_socket=None`, it uses only HTTPS."""

    def __init__(
        self,
        tls_context: ssl.SSLContext | None = None,
        *,
        create_connection: Callable[[Endpoint], Connection] = Connection,
        create_socket: Callable[[Endpoint], DatagramSocket] | None = DatagramSocket,
    ) -> None:
        self.supports_datagrams = create_socket is not None
        self._tls_context = tls_context
        self._create_connection = create_connection
        self._create_socket = create_socket or DatagramSocket
        self._idle: Connection | None = None
        self._sockets: dict[DatagramAttempt, DatagramSocket] = {}

    async def send(self, request: Request, on_progress: Callable[[], None]) -> Response:
        """`on_progress` is called whenever a part of the response has arrived."""
        if request.datagram is None:
            return await self.post(self.acquire_connection(request), request, on_progress)
        if request.path == SYNC_PATH:
            self.close_idle_connection()
        return await self._exchange_datagrams(request, request.datagram, on_progress)

    def create_download_transport(self, *, is_for_gateway: bool) -> "Transport":
        """Return a transport with its own connection. The system's roots verify hosts other than gateways."""
        tls_context = self._tls_context if is_for_gateway else None
        return Transport(tls_context, create_connection=self._create_connection)

    async def download(self, url: str) -> bytes:
        """Return the body of a GET of `url`, of at most MAX_RESPONSE_BYTES, or raise TransportError."""
        try:
            parse_endpoint(url)
        except ValueError as error:
            raise TransportError(str(error)) from error
        parts, body = urlsplit(url), bytearray()
        request = Request(
            path=parts.path or "/",
            query=parts.query and f"?{parts.query}",
            body=b"",
            gateways=(GatewayAddress(f"{parts.scheme}://{parts.netloc}"),),
            download=Download(0, lambda _, chunk: body.extend(chunk)),
        )
        if (status := (await self.send(request, lambda: None)).status) != HTTPStatus.OK:
            raise TransportError(f"GET {url} returned status {status}")
        return bytes(body)

    def retransmit(self, request: Request) -> None:
        """Send the next datagram of a request whose `send` is running, from the same socket."""
        is_erased = request.is_erased and request.is_erased()
        if request.datagram and not is_erased and (socket := self._sockets.get(request.datagram)):
            socket.send(request.datagram.create_datagram())

    async def find_network(self, request: Request) -> str:
        """Return the local address that leads to the gateway, or "" if there is none. No packet is sent."""
        socket = self._create_socket(_get_endpoint(request))
        with contextlib.closing(socket), contextlib.suppress(OSError, UnicodeError):
            return await socket.connect()
        return ""

    def close_idle_connection(self) -> None:
        if self._idle is not None:
            self._idle.close()
            self._idle = None

    def acquire_connection(self, request: Request) -> Connection:
        """Return the idle connection if it leads to the gateway, or one that is not yet connected."""
        endpoint = _get_endpoint(request)
        if self._idle is not None and self._idle.endpoint == endpoint and self._idle.is_open:
            connection, self._idle = self._idle, None
            return connection
        return self._create_connection(endpoint)

    async def post(
        self, connection: Connection, request: Request, on_progress: Callable[[], None]
    ) -> Response:
        with _translate_errors(connection.endpoint), contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.close)
            if not connection.is_open:
                await connection.connect()
                if connection.endpoint.is_tls:
                    await connection.start_tls(self._tls_context or create_tls_context())
            _check_not_erased(request)
            target, download = request.path + request.query, request.download
            connection.on_progress, connection.on_chunk = on_progress, download.on_chunk if download else None
            status, body, wire = await connection.exchange(
                format_download_request(connection.endpoint, target, download.offset)
                if download
                else format_request(connection.endpoint, target, request.body)
            )
            header = _TICKETS_PATTERN.search(wire, 0, wire.find(b"\r\n\r\n"))
            # A download may come from a CDN, which must not choose the key of a sync.
            is_trusted = status == HTTPStatus.OK and not download
            tickets = parse_tickets(header[1].decode()) if header and is_trusted else ()
            cleanup.pop_all()
        self.close_idle_connection()
        self._idle, connection.on_progress, connection.on_chunk = connection, None, None
        response = Response(status, body, request.gateways[0], tickets)
        if (
            status != HTTPStatus.OK
            and (refusal := response.parse_refusal())
            and refusal.code in _NODE_REFUSALS
        ):
            self.close_idle_connection()
        return response

    async def _exchange_datagrams(
        self, request: Request, attempt: DatagramAttempt, on_progress: Callable[[], None]
    ) -> Response:
        endpoint = _get_endpoint(request)
        # Each attempt has its own source port, so a layer 4 balancer may pass a retry to another gateway.
        with _translate_errors(endpoint), contextlib.closing(self._create_socket(endpoint)) as socket:
            await socket.connect()
            _check_not_erased(request)
            socket.send(attempt.create_datagram())
            self._sockets[attempt] = socket
            try:
                while not isinstance(result := attempt.receive_datagram(await socket.receive()), Response):
                    if result:
                        on_progress()
                return result
            finally:
                del self._sockets[attempt]
