"""What the state machine hands to a transport, and what it gets back."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import NamedTuple

import msgspec

from splitrank.device.scheduler import Attempt
from splitrank.device.tickets import TicketStore
from splitrank.protocol.datagrams import (
    DatagramExchange,
    DatagramResponse,
    DrawBytes,
    RequestKind,
    ResponseStatus,
    Ticket,
)
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import GatewayAddress
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal

USE_HTTPS_STATUS = HTTPStatus.UPGRADE_REQUIRED  # Stands for a datagram response that asks for HTTPS.
_MAX_PROGRESS_COUNT = 40  # Each report extends the attempt, which must end.


def _decode_refusal(body: bytes) -> Refusal | None:
    try:
        return msgspec.json.decode(body, type=Refusal)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None


class Response(NamedTuple):
    status: int
    body: bytes
    gateway: GatewayAddress  # The gateway that answered.
    tickets: Sequence[Ticket] = ()  # From an HTTPS response's header.

    def parse_refusal(self) -> Refusal | None:
        """Return None for an error page that no gateway wrote, such as a proxy's."""
        refusal = _decode_refusal(self.body)
        return refusal if refusal and HTTP_STATUSES[refusal.code] == self.status else None


class DatagramAttempt:
    """The datagrams of one attempt, which all use one socket. It performs no I/O."""

    def __init__(
        self,
        tickets: TicketStore,
        gateway: GatewayAddress,
        kind: RequestKind,
        body: bytes,
        draw_bytes: DrawBytes,
    ) -> None:
        self._tickets = tickets
        self._gateway = gateway
        self._kind = kind
        self._body = body
        self._draw_bytes = draw_bytes
        self._has_restarted = False
        self.may_reuse_ticket = tickets.has_exposed()
        self._start_exchange(is_newest=kind is not RequestKind.UPLOAD)

    @property
    def is_restarting(self) -> bool:
        """Whether the gateway has asked for a new exchange, and no part of that has arrived."""
        return self._has_restarted and not self._exchange.received_part_count

    def create_datagram(self) -> bytes:
        """Return the next datagram to send."""
        self.must_transmit = False
        return self._exchange.create_datagram(self._tickets.get_age_seconds(self._ticket))

    def receive_datagram(self, datagram: bytes) -> Response | bool:
        """Return the complete response, or else whether there is progress to report."""
        part_count = self._exchange.received_part_count
        try:
            response = self._exchange.receive_datagram(datagram)
        except ProtocolError:
            return Response(HTTPStatus.BAD_GATEWAY, b"", self._gateway)
        if response is None:
            if has_progress := part_count < self._exchange.received_part_count <= _MAX_PROGRESS_COUNT:
                self.must_transmit |= self._exchange.has_gap
            return has_progress
        self._tickets.add_tickets(response.tickets, answered=self._ticket)
        if response.status is ResponseStatus.RETRY and response.tickets and not self._has_restarted:
            self._has_restarted = True
            self._start_exchange(is_newest=True)
            return True
        return Response(self._get_http_status(response), response.message, self._gateway)

    def _start_exchange(self, *, is_newest: bool) -> None:
        self.must_transmit = True
        self._ticket = self._tickets.expose_ticket(is_newest=is_newest)
        self._exchange = DatagramExchange(
            self._ticket.ticket,
            self._kind,
            self._body,
            ticket_count=self._tickets.count_missing(),
            draw_bytes=self._draw_bytes,
        )

    @staticmethod
    def _get_http_status(response: DatagramResponse) -> int:
        if response.status is ResponseStatus.OK:
            return HTTPStatus.OK
        if response.status is not ResponseStatus.REFUSED:
            return USE_HTTPS_STATUS
        refusal = _decode_refusal(response.message)
        return HTTP_STATUSES[refusal.code] if refusal else HTTPStatus.BAD_GATEWAY


class Download(NamedTuple):
    """Makes a runner's request a GET, whose body goes to `on_chunk` and not into the response.

    An app's own I/O ignores it: it POSTs the request like any other, and reports the pack as the body.
    """

    offset: int  # Of the first byte to request. A server that ignores it answers 200 instead of 206.
    on_chunk: Callable[[int, bytes], None]  # Receives the status, and each part of the body.


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Request:
    """One attempt. Send `datagram` to the first gateway, or without one, POST `body` to `path + query`."""

    path: str  # SYNC_PATH or UPLOADS_PATH.
    body: bytes
    gateways: tuple[GatewayAddress, ...]  # In order of preference.
    query: str = ""  # Empty, or with its question mark.
    datagram: DatagramAttempt | None = None
    download: Download | None = None
    attempt: Attempt | None = None
    due_time: float = 0.0  # When the attempt was due, on the device's monotonic clock.
    failure_count: int = 0  # 0 for the first attempt of a request, and positive for a retry.
    is_erased: Callable[[], bool] | None = None  # True once another thread has deleted this upload.

    def get_url(self, gateway: GatewayAddress) -> str:
        """Return the URL that precedes `path`."""
        return (gateway.retry_url if self.attempt and self.attempt.uses_retry_url else "") or gateway.url
