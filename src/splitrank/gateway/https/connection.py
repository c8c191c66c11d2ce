"""One device connection: a socket, optional TLS, and one HTTP request at a time."""

import asyncio
import math
import socket
import ssl
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from itertools import zip_longest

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
from splitrank.gateway.https.poller import READABLE, WRITABLE
from splitrank.gateway.https.tcp_info import get_queue_delay
from splitrank.gateway.https.tls import TlsTerminator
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
_NON_BLOCKING = int(socket.MSG_DONTWAIT)  # As a flag, it saves a system call for each connection.
_UNREADABLE_HEAD = RequestHead("", "", 0, is_persistent=False)


class _Progress(IntEnum):
    ACCEPTED = 0
    SERVER_HELLO_SENT = 1
    ANSWERED = 2
    AUTHENTICATED = 3


@dataclass(frozen=True, slots=True, eq=False)
class ConnectionContext:
    """What the connections of one server share."""

    table: ConnectionTable
    tls: TlsTerminator | None
    handle_requests: RequestHandler
    # Connections append to `requests` in one stage, and read `responses` at the same index in the next.
    requests: list[Request] = field(default_factory=list)
    responses: list[PendingResponse] = field(default_factory=list)

    def run_in_stages(self, connections: list[TableEntry]) -> None:
        """Run each stage for all connections in turn. The processor's caches hold only one stage's code."""
        try:
            for _ in zip_longest(*[connection.serve() for connection in connections]):
                if self.requests and not self.responses:
                    self.responses.extend(self.handle_requests(self.requests, self.table.queue_delay))
        finally:
            self.requests.clear()
            self.responses.clear()


class Connection:
    """Holds no buffer while idle, and reads nothing while a response is pending or unsent."""

    __slots__ = (
        "_codec",
        "_context",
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

    def __init__(self, context: ConnectionContext, client_socket: socket.socket, source_host: str) -> None:
        self.descriptor = client_socket.fileno()  # -1 once closed.
        self.last_response_time = context.table.coarse_time
        self.is_awaiting_handler = False
        self.anonymous_cost = 0
        self.pool: EvictionPool | None = None
        self._context = context
        self._socket = client_socket
        self._source_host = source_host
        self._tls_session = context.tls and context.tls.create_session()
        self._is_handshaking = context.tls is not None
        self._progress = _Progress.ACCEPTED
        self._polled_events = 0
        self._codec: HttpCodec | WebSocketCodec = HttpCodec()
        self._unsent = b""
        self._unsent_body: bytes | memoryview = b""  # The plaintext that follows `_unsent`.
        self._record_sent: Callable[[int], None] | None = None
        self._is_closing = False  # The last response has been encoded.
        self._is_discarding = False  # The peer may still be sending a refused request.
        context.table.connections[self.descriptor] = self

    def serve(self) -> Iterator[None]:
        """Do at most one read and one request. Yield between stages; see `run_in_stages`."""
        context, tls, session, received = self._context, self._context.tls, self._tls_session, b""
        self.anonymous_cost += 1
        try:
            if self.is_awaiting_handler and not self._unsent:
                self._poll_events(0)  # The peer has pipelined a request, or shut down its side.
                return
            if not (self._unsent or self._codec.has_next_request):
                received = self._socket.recv(_RECEIVE_BYTES, _NON_BLOCKING)
                if not received:
                    self.close()
                    return
            yield
            plaintext = b"" if self._is_closing else received
            if plaintext and self._is_handshaking:
                plaintext = self._continue_handshake(plaintext)
            yield
            if plaintext and tls and session:
                plaintext = tls.decrypt(session, plaintext)
            yield
            request: Request | bytes = b""
            if plaintext or (self._codec.has_next_request and not self._unsent):
                request = self._read_request(plaintext)
            if isinstance(request, Request):
                index = len(context.requests)
                context.requests.append(request)
            yield
            if isinstance(request, Request):
                self._start_response(request.head, context.responses[index])
            elif request:
                self._queue_bytes(request)
            yield
            if self._unsent:
                self._send_queued_bytes()
            if self.descriptor < 0:  # It was evicted for another connection.
                return
            if received and not (plaintext or self._unsent):
                self._wait_for_transfer(READABLE)
            else:
                self._wait_for_next_step()
        except BlockingIOError:
            self._poll_events(READABLE)
        except OSError:
            self.close()

    def get_queue_delay(self) -> float:
        return get_queue_delay(self._socket)

    def has_unread_bytes(self) -> bool:
        try:
            return bool(self._socket.recv(1, socket.MSG_PEEK | _NON_BLOCKING))
        except OSError:
            return False

    def defer(self) -> None:
        self._poll_events(0)
        self._context.table.defer_connection(self)

    def close(self) -> None:
        if self.descriptor >= 0:
            if self._is_handshaking and self._progress is _Progress.SERVER_HELLO_SENT:
                metrics.HANDSHAKES.counts["abandoned"] += 1
            table = self._context.table
            table.leave_pool(self)
            del table.connections[self.descriptor]
            self.descriptor = -1
            self._socket.close()  # This also removes it from the poller.

    def _continue_handshake(self, received: bytes) -> bytes:
        """Return the bytes that follow the handshake."""
        tls, session = self._context.tls, self._tls_session
        assert tls and session
        reply, remainder, error = tls.continue_handshake(session, received)
        if error or remainder is not None:
            self._is_handshaking = False
            metrics.HANDSHAKES.counts["failed" if error else "completed"] += 1
        if reply:
            self._progress = _Progress.SERVER_HELLO_SENT
            self._unsent += reply
        if error:
            self._send_queued_bytes()  # The alert.
            raise ssl.SSLError(error)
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

    def _start_response(self, head: RequestHead, response: PendingResponse) -> None:
        if isinstance(response, Response):
            self._queue_bytes(self._encode_response(head, response))
        else:
            self._await_response(head, response)

    def _await_response(self, head: RequestHead, future: asyncio.Future[Response]) -> None:
        def send_result(_: object) -> None:
            self.is_awaiting_handler = False
            if future.cancelled() or self.descriptor < 0:
                self.close()
                return
            try:
                self._queue_bytes(self._encode_response(head, future.result()))
                self._send_queued_bytes()
                self._wait_for_next_step()
            except OSError:
                self.close()

        self.is_awaiting_handler = True
        self._context.table.leave_pool(self)
        future.add_done_callback(send_result)

    def _encode_response(self, head: RequestHead, response: Response) -> bytes:
        table = self._context.table
        if response.is_authenticated:
            self.anonymous_cost, self._progress = 0, _Progress.AUTHENTICATED
        else:
            self.anonymous_cost += _ANONYMOUS_RESPONSE_COST
            if self._progress is not _Progress.AUTHENTICATED:
                self._progress = _Progress.ANSWERED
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
        self._unsent += tls.encrypt(session, plaintext, is_last) if tls and session else plaintext

    def _send_queued_bytes(self) -> None:
        try:
            sent_count = self._socket.send(self._unsent, _NON_BLOCKING)
        except BlockingIOError:
            sent_count = 0
        self._unsent = self._unsent[sent_count:]
        metrics.BYTES.counts["sent"] += sent_count
        if self._unsent_body and not self._unsent:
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
        elif self._codec.has_partial_request:
            self._wait_for_transfer(READABLE)
        elif self._progress is not _Progress.AUTHENTICATED:
            self._poll_events(READABLE)
            self._enter_pool("idle", math.inf)
        elif self._polled_events != READABLE:
            self._poll_events(READABLE)
            self._context.table.leave_pool(self)

    def _wait_for_transfer(self, events: int) -> None:
        self._poll_events(events)
        self._enter_pool(self._progress, self._context.table.limits.transfer_timeout_seconds)

    def _enter_pool(self, state: object, timeout_seconds: float) -> None:
        source_bucket = zlib.crc32(get_source_prefix(self._source_host)) % _SOURCE_BUCKET_COUNT
        self._context.table.enter_pool(self, (source_bucket, state), timeout_seconds)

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
