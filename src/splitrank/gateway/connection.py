"""One device connection: a non-blocking socket, optional TLS, and one HTTP request at a time."""

import asyncio
import socket
from typing import TYPE_CHECKING

from splitrank.gateway import metrics
from splitrank.gateway.http import MAX_HEAD_BYTES, Response, encode_response, format_refusal, split_request
from splitrank.protocol.messages import MAX_REQUEST_BYTES
from splitrank.protocol.refusals import RefusalError

if TYPE_CHECKING:
    from splitrank.gateway.server import HttpServer

_RECEIVE_BYTES = 1 << 14
_MAX_BUFFERED_BYTES = MAX_HEAD_BYTES + MAX_REQUEST_BYTES + 2 * _RECEIVE_BYTES


class Connection:
    """Holds no buffer while idle, and reads nothing while a response is unsent.

    Until its first response, and whenever a request or response is partly transferred, it is listed in
    the server's `transfer_deadlines`, which bounds both the time and the number of such connections.
    """

    __slots__ = (
        "_is_closing",
        "_is_discarding",
        "_received",
        "_server",
        "_tls_session",
        "_unsent",
        "descriptor",
        "is_awaiting_handler",
        "last_response_time",
        "socket",
    )

    def __init__(self, server: "HttpServer", client_socket: socket.socket) -> None:
        self.socket = client_socket
        self.descriptor = client_socket.fileno()  # -1 once closed.
        self.last_response_time = server.coarse_time
        self.is_awaiting_handler = False
        self._server = server
        self._tls_session = server.tls and server.tls.create_session()
        self._received = b""
        self._unsent = b""
        self._is_closing = False  # The last response has been encoded.
        self._is_discarding = False  # The peer may still be sending a refused request.

    def receive_requests(self, *, is_expired: bool = False) -> bool:
        """Read once, and answer the complete requests, or with `is_expired` close without processing them.

        Return whether any bytes were read. The socket need not be readable.
        """
        if self._unsent:
            return False
        try:
            received = self.socket.recv(_RECEIVE_BYTES)
            if not received or len(self._received) > _MAX_BUFFERED_BYTES:
                self.close()
            elif is_expired:
                metrics.CONNECTION_EVENTS.counts["expired"] += 1
                self.close()
            elif not self._is_closing:
                self._received += self._decrypt(received) if self._tls_session else received
                self._answer_requests()
        except BlockingIOError:
            return False
        except OSError:
            self.close()
            return False
        return bool(received)

    def close(self) -> None:
        if self.descriptor >= 0:
            self._server.remove_connection(self)
            if self._unsent:
                self._server.loop.remove_writer(self.descriptor)
            self.descriptor = -1
            self._received = self._unsent = b""
            self.socket.close()

    def _decrypt(self, received: bytes) -> bytes:
        assert self._server.tls and self._tls_session
        plaintext, handshake_reply = self._server.tls.decrypt(self._tls_session, received)
        if handshake_reply:
            self._send(handshake_reply)
        if not plaintext:
            self._server.begin_transfer(self)
        return plaintext

    def _answer_requests(self) -> None:
        while self._received and not (self._unsent or self.is_awaiting_handler or self._is_closing):
            try:
                request = split_request(self._received)
            except RefusalError as error:
                metrics.REFUSALS.counts[error.refusal.code] += 1
                self._received, self._is_discarding = b"", True
                self._send_response(format_refusal(error.refusal), is_persistent=False)
                return
            if request is None:
                self._server.begin_transfer(self)
                return
            head, body, self._received = request
            response = self._server.handle_request(head, body)
            if isinstance(response, Response):
                self._send_response(response, is_persistent=head.is_persistent)
            else:
                self._await_response(response, is_persistent=head.is_persistent)

    def _await_response(self, future: asyncio.Future[Response], *, is_persistent: bool) -> None:
        def send_result(_: object) -> None:
            self.is_awaiting_handler = False
            if future.cancelled() or self.descriptor < 0:
                self.close()
                return
            try:
                self._send_response(future.result(), is_persistent=is_persistent)
                self._answer_requests()
            except OSError:
                self.close()

        self.is_awaiting_handler = True
        self._server.end_transfer(self)
        future.add_done_callback(send_result)

    def _send_response(self, response: Response, *, is_persistent: bool) -> None:
        server = self._server
        self._is_closing = not (is_persistent and server.can_keep_connection())
        encoded = encode_response(response, is_persistent=not self._is_closing)
        if self._tls_session and server.tls:
            encoded = server.tls.encrypt(self._tls_session, encoded)
        self.last_response_time = server.coarse_time
        server.end_transfer(self)
        self._send(encoded)
        if self._is_closing and not self._unsent:
            self._shut_down()

    def _send(self, data: bytes) -> None:
        if self._unsent:
            self._unsent += data
            self._server.begin_transfer(self)
            return
        try:
            sent_count = self.socket.send(data)
        except BlockingIOError:
            sent_count = 0
        if sent_count < len(data):
            self._unsent = data[sent_count:]
            self._server.loop.remove_reader(self.descriptor)
            self._server.loop.add_writer(self.descriptor, self._resume_sending)
            self._server.begin_transfer(self)

    def _resume_sending(self) -> None:
        server = self._server
        try:
            self._unsent = self._unsent[self.socket.send(self._unsent) :]
            if self._unsent:
                return
            server.loop.remove_writer(self.descriptor)
            server.loop.add_reader(self.descriptor, server.read_connection, self)
            server.end_transfer(self)
            if self._is_closing:
                self._shut_down()
            else:
                self._answer_requests()
        except BlockingIOError:
            pass
        except OSError:
            self.close()

    def _shut_down(self) -> None:
        if self._is_discarding:
            # Closing with unread input would reset the connection, and could destroy the refusal in transit.
            self.socket.shutdown(socket.SHUT_WR)
            self._server.begin_transfer(self)
        else:
            self.close()
