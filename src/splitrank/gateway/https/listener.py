"""Listening sockets, with admission control before TLS. Measurements are in journal/overload.md."""

import socket
from collections import deque

import msgspec

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.admission import MAX_ACCEPT_BACKLOG
from splitrank.gateway.rounds import select_queue_end
from splitrank.runtime.sockets import create_tcp_server

_SEND_BUFFER_BYTES = 1 << 16  # Holds a whole sync response, and bounds the kernel memory of a slow reader.
_STREAM = int(socket.SOCK_STREAM)
_MIN_QUEUE_LENGTH = 8  # These are served however late, since no newer connection replaces them.


class QueuedSocket(msgspec.Struct, gc=False):
    socket: socket.SocketType
    source_host: str
    accept_time: float


def shed_connection(queued: QueuedSocket) -> None:
    """Close with the first bytes unread. That resets the connection, and leaves no state in the kernel."""
    metrics.CONNECTION_EVENTS.counts["shed"] += 1
    queued.socket.close()


class AdmissionQueue(deque[QueuedSocket]):
    """Accepted sockets that await their handshake, oldest first."""

    def accept_sockets(self, listening: socket.socket, max_count: int, now: float) -> None:
        """`socket.accept` would wrap each socket in a subclass, which takes longer than the system call."""
        family = super(socket.socket, listening).family  # Not converted to an enum.
        for _ in range(max_count):
            try:
                descriptor, address = listening._accept()  # type: ignore[attr-defined]
            except OSError:  # The kernel's queue is empty, or the peer has already reset the connection.
                return
            self.append(QueuedSocket(socket.SocketType(family, _STREAM, 0, descriptor), address[0], now))

    def take_socket(self, now: float) -> QueuedSocket:
        return self.pop() if select_queue_end(now - self[0].accept_time) else self.popleft()

    def shed_sockets(self, min_accept_time: float) -> None:
        while len(self) > _MIN_QUEUE_LENGTH and self[0].accept_time < min_accept_time:
            shed_connection(self.popleft())


def create_listening_socket(host: str, port: int) -> socket.socket:
    """Return a socket that shares its port with the other workers of the node."""
    try:
        listening = create_tcp_server(host, port, backlog=MAX_ACCEPT_BACKLOG, reuse_port=True)
    except OSError as error:
        raise SplitRankError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    listening.setblocking(False)
    # Accepted sockets inherit these options.
    listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listening.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
    # A connection is accepted with its first bytes, so an unused one costs nothing.
    listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)
    # The first reply then carries the ACK of those bytes, which saves a packet.
    listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
    return listening
