"""One device connection: a socket, optional TLS, and one HTTP request at a time."""

import asyncio
import contextlib
import math
import select
import socket
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from splitrank.gateway import metrics
from splitrank.gateway.https.connection_table import ConnectionTable, EvictionPool, TableEntry
from splitrank.gateway.https.messages import (
    HttpCodec,
    PendingResponse,
    Request,
    RequestHandler,
    RequestHead,
    Response,
    format_refusal,
)
from splitrank.gateway.https.tcp_info import get_queue_delay
from splitrank.gateway.https.tls import TlsSession, TlsTerminator
from splitrank.gateway.https.websocket import WebSocketCodec, encode_upgrade_response
from splitrank.gateway.sources import get_source_prefix
from splitrank.protocol.refusals import RefusalError

# Between two requests with a valid token, each read costs 1 and each other response costs more.
# A handshake, a CORS preflight and a request in several segments stay within the maximum.
MAX_ANONYMOUS_COST = 12
_ANONYMOUS_RESPONSE_COST = 5
_SOURCE_BUCKET_COUNT = 16
_RECEIVE_BYTES = 4096
# A longer body is sent in slices. Only one is copied at a time, and each has its own timeout.
_SLICE_BYTES = 1 << 16
_SLICES_PER_TURN = 4
_NON_BLOCKING = int(socket.MSG_DONTWAIT)  # As a flag, it saves a system call for each connection.
_PEEKING = int(socket.MSG_PEEK) | _NON_BLOCKING
READABLE, WRITABLE = select.EPOLLIN, select.EPOLLOUT
_UNREADABLE_HEAD = RequestHead("", "", 0, is_persistent=False)


# A connection's progress, which also selects its eviction pool. An enum's members are slow to read.
_ACCEPTED, _SERVER_HELLO_SENT, _ANSWERED, _AUTHENTICATED, _IDLE = range(_STATE_COUNT := 5)


@dataclass(frozen=True, slots=True, eq=False)
class ConnectionContext:
    """What the connections of one server share."""

    table: ConnectionTable
    tls: TlsTerminator | None
    handle_requests: RequestHandler

    def serve_connections(self, connections: Iterable[TableEntry]) -> None:
        """Read each connection at most once, and answer their requests in one batch."""
        requests, readers = [], []
        for connection in connections:
            if request := connection.receive_request():
                requests.append(request)
                readers.append(connection)
        if requests:
            responses = self.handle_requests(requests, self.table.queue_delay)
            for connection, request, response in zip(readers, requests, responses, strict=True):
                connection.send_response(request.head, response)


class Connection:
    """Holds no buffer while idle, and reads nothing while a response is pending or unsent."""

    __slots__ = (
        "_codec",
        "_context",
        "_first_pool",
        "_is_closing",
        "_is_discarding",
        "_is_handshaking",
        "_polled_events",
        "_progress",
        "_record_sent",
        "_socket",
        "_source_host",
        "_tls_session",
        "_unsent",
        "_unsent_body",
        "anonymous_cost",
        "descriptor",
        "is_awaiting_handler",
        "last_response_time",
        "pool",
    )

    def __init__(
        self, context: ConnectionContext, client_socket: socket.SocketType, source_host: str
    ) -> None:
        self.descriptor = client_socket.fileno()  # -1 once closed.
        self.last_response_time = context.table.coarse_time
        self.is_awaiting_handler = False
        self.anonymous_cost = 0
        self.pool: EvictionPool | None = None
        self._context = context
        self._socket = client_socket
        self._source_host = source_host
        source = get_source_prefix(source_host) if ":" in source_host else source_host.encode()
        self._first_pool = zlib.crc32(source) % _SOURCE_BUCKET_COUNT * _STATE_COUNT
        self._tls_session = context.tls.create_session() if context.tls else None
        self._is_handshaking = context.tls is not None
        self._progress = _ACCEPTED
        self._polled_events = 0
        self._codec: HttpCodec | WebSocketCodec = HttpCodec()
        self._unsent = b""
        self._unsent_body: bytes | memoryview = b""  # The plaintext that follows `_unsent`.
        self._record_sent: Callable[[int], None] | None = None
        self._is_closing = False  # The last response has been encoded.
        self._is_discarding = False  # The peer may still be sending a refused request.
        context.table.connections[self.descriptor] = self

    def receive_request(self) -> Request | None:
        """Do at most one read or write. If it returns a request, the caller must call `send_response`."""
        self.anonymous_cost += 1
        try:
            if self.descriptor < 0:  # It has expired, or was evicted for another connection.
                return None
            if self._unsent:
                self._send_queued_bytes()
                self._wait_for_next_step()
                return None
            if self.is_awaiting_handler:
                self._poll_events(0)  # The peer has pipelined a request, or shut down its side.
                return None
            plaintext = b"" if self._codec.has_next_request else self._receive_plaintext()
            if plaintext or self._codec.has_next_request:
                request = self._read_request(plaintext)
                if isinstance(request, Request):
                    return request
                self._queue_bytes(request)
                self._send_queued_bytes()
                self._wait_for_next_step()
            else:  # A step of the handshake, or a part of a record.
                self._send_queued_bytes()
                self._wait_for_transfer(WRITABLE if self._unsent else READABLE)
        except BlockingIOError:
            self._poll_events(READABLE)
        except OSError:
            self.close()
        return None

    def send_response(self, head: RequestHead, response: PendingResponse) -> None:
        if self.descriptor < 0:
            return
        try:
            if isinstance(response, Response):
                self._queue_bytes(self._encode_response(head, response))
            else:
                self.is_awaiting_handler = True
                self._context.table.leave_pool(self)
                response.add_done_callback(partial(self._send_result, head))
            self._send_queued_bytes()
            self._wait_for_next_step()
        except OSError:
            self.close()

    def get_queue_delay(self) -> float:
        return get_queue_delay(self._socket)

    def has_unread_bytes(self) -> bool:
        try:
            return bool(self._socket.recv(1, _PEEKING))
        except OSError:
            return False

    def defer(self) -> None:
        self._poll_events(0)
        self._context.table.defer_connection(self)

    def close(self) -> None:
        if self.descriptor >= 0:
            if self._is_handshaking and self._progress == _SERVER_HELLO_SENT:
                metrics.HANDSHAKES.counts["abandoned"] += 1
            table = self._context.table
            table.leave_pool(self)
            del table.connections[self.descriptor]
            self.descriptor = -1
            self._socket.close()  # This also removes it from the poller.

    def _receive_plaintext(self) -> bytes:
        """Raise OSError at the end of the stream."""
        received, session = self._socket.recv(_RECEIVE_BYTES, _NON_BLOCKING), self._tls_session
        if not received:
            raise ConnectionAbortedError
        if self._is_closing:
            return b""
        if session is None or (tls := self._context.tls) is None:
            return received
        if self._is_handshaking:
            received = self._continue_handshake(tls, session, received)
        return received and tls.decrypt(session, received)

    def _continue_handshake(self, tls: TlsTerminator, session: TlsSession, received: bytes) -> bytes:
        """Return the bytes that follow the handshake."""
        reply, remainder, error = tls.continue_handshake(session, received)
        if error or remainder is not None:
            self._is_handshaking = False
            metrics.HANDSHAKES.counts["failed" if error else "completed"] += 1
        if reply:
            self._progress = _SERVER_HELLO_SENT
            self._unsent += reply
        if error:
            with contextlib.suppress(BlockingIOError):
                self._socket.send(reply, _NON_BLOCKING)  # The alert.
            raise ConnectionAbortedError(error)
        return remainder or b""

    def _read_request(self, plaintext: bytes) -> Request | bytes:
        """Return a request for the handler, or otherwise the plaintext to send now."""
        codec = self._codec
        try:
            request = codec.read_request(plaintext)
        except RefusalError as error:
            metrics.REFUSALS.counts[error.refusal.code] += 1
            self._is_discarding = True
            return self._encode_response(_UNREADABLE_HEAD, format_refusal(error.refusal))
        if request is None:
            self._is_closing = codec.is_closed
            return codec.interim_response
        head, body = request
        if head.websocket_key:
            self._codec = WebSocketCodec()
            return encode_upgrade_response(head)
        self._is_discarding = head.is_chunked and not head.is_persistent
        return Request(head, body, self._source_host)

    def _send_result(self, head: RequestHead, future: asyncio.Future[Response]) -> None:
        self.is_awaiting_handler = False
        if future.cancelled():
            self.close()
        else:
            self.send_response(head, future.result())

    def _encode_response(self, head: RequestHead, response: Response) -> bytes:
        table = self._context.table
        if response.is_authenticated:
            self.anonymous_cost, self._progress = 0, _AUTHENTICATED
        else:
            self.anonymous_cost += _ANONYMOUS_RESPONSE_COST
            if self._progress != _AUTHENTICATED:
                self._progress = _ANSWERED
        if self.pool is not None:
            table.leave_pool(self)
        self.last_response_time = table.coarse_time
        self._is_closing = response.closes_connection or not (
            head.is_persistent and table.can_keep_connection()
        )
        if self._is_closing and self._codec.has_next_request:
            self._codec.has_next_request, self._is_discarding = False, True
        prefix, body = self._codec.encode_response(response, head.method, is_persistent=not self._is_closing)
        self._unsent_body, self._record_sent = body, response.record_sent
        return prefix + self._take_body_slice()

    def _take_body_slice(self) -> bytes | memoryview:
        body = self._unsent_body
        self._unsent_body = memoryview(body)[_SLICE_BYTES:] if len(body) > _SLICE_BYTES else b""
        if self._record_sent:
            self._record_sent(min(len(body), _SLICE_BYTES))
        return body[:_SLICE_BYTES]

    def _queue_bytes(self, plaintext: bytes) -> None:
        tls, session = self._context.tls, self._tls_session
        is_last = self._is_closing and not self._unsent_body
        self._unsent += (
            tls.encrypt(session, plaintext, is_last) if tls and session and plaintext else plaintext
        )

    def _send_queued_bytes(self) -> None:
        """A long body continues in a later round after _SLICES_PER_TURN."""
        slice_count = _SLICES_PER_TURN
        while self._unsent and slice_count:
            try:
                sent_count = self._socket.send(self._unsent, _NON_BLOCKING)
            except BlockingIOError:
                break
            self._unsent, slice_count = self._unsent[sent_count:], slice_count - 1
            metrics.BYTES.counts["sent"] += sent_count
            if self._unsent or not self._unsent_body:
                break
            self._queue_bytes(bytes(self._take_body_slice()))
            self._context.table.leave_pool(self)
            self.last_response_time = self._context.table.coarse_time

    def _wait_for_next_step(self) -> None:
        if self._unsent:
            self._wait_for_transfer(WRITABLE)
        elif self._is_closing and self._is_discarding:
            # Closing with unread input would reset the connection, and could destroy the response in transit.
            self._socket.shutdown(socket.SHUT_WR)
            self._wait_for_transfer(READABLE)
        elif self._is_closing:
            self.close()
        elif self.is_awaiting_handler:
            self._poll_events(READABLE)
        elif self._codec.has_next_request:
            self._wait_for_transfer(0)
            self.defer()
        elif self._codec.has_partial_request or self._is_handshaking:
            self._wait_for_transfer(READABLE)
        elif self._progress != _AUTHENTICATED:
            self._poll_events(READABLE)
            self._context.table.enter_pool(self, self._first_pool + _IDLE, math.inf)
        elif self._polled_events != READABLE:
            self._poll_events(READABLE)
            self._context.table.leave_pool(self)

    def _wait_for_transfer(self, events: int) -> None:
        self._poll_events(events)
        table = self._context.table
        table.enter_pool(self, self._first_pool + self._progress, table.limits.transfer_timeout_seconds)

    def _poll_events(self, events: int) -> None:
        if events != self._polled_events:
            poller = self._context.table.poller
            if not self._polled_events:
                poller.register(self.descriptor, events)
            elif events:
                poller.modify(self.descriptor, events)
            else:
                poller.unregister(self.descriptor)
            self._polled_events = events
