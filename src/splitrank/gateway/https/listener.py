"""Listening sockets, with admission control before TLS. Measurements are in journal/overload.md."""

import socket
from collections import deque

import msgspec

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.https.source_history import PRIORITY_COUNT, UNKNOWN, SourceHistory
from splitrank.gateway.rounds import select_queue_end
from splitrank.runtime.sockets import create_tcp_server

# The default of net.core.somaxconn, to which the kernel lowers it. A device repeats a dropped SYN many times.
_ACCEPT_BACKLOG = 4096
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


class AdmissionQueue:
    """Accepted sockets that await their handshake. Without a `history`, all have the priority UNKNOWN."""

    def __init__(self, history: SourceHistory | None = None) -> None:
        self._history = history
        self._queues = [deque[QueuedSocket]() for _ in range(PRIORITY_COUNT)]  # By priority; oldest first.

    def __len__(self) -> int:
        return sum(map(len, self._queues))

    def __bool__(self) -> bool:
        return any(self._queues)

    def has_known_sources(self) -> bool:
        return any(self._queues[UNKNOWN + 1 :])

    def accept_sockets(self, listening: socket.socket, max_count: int, now: float) -> None:
        """`socket.accept` would wrap each socket in a subclass, which takes longer than the system call."""
        family, history = super(socket.socket, listening).family, self._history  # Not converted to an enum.
        for _ in range(max_count):
            try:
                descriptor, address = listening._accept()  # type: ignore[attr-defined]
            except OSError:  # The kernel's queue is empty, or the peer has already reset the connection.
                return
            queue = self._queues[history.claim_priority(address[0], now) if history else UNKNOWN]
            queue.append(QueuedSocket(socket.SocketType(family, _STREAM, 0, descriptor), address[0], now))

    def take_socket(self, now: float, *, is_in_order: bool = False) -> QueuedSocket:
        """Take one of the highest priority: the oldest if `is_in_order` or if that is not late."""
        queue = next(filter(None, reversed(self._queues)))
        is_oldest = is_in_order or not select_queue_end(now - queue[0].accept_time)
        return queue.popleft() if is_oldest else queue.pop()

    def shed_sockets(self, min_accept_time: float) -> None:
        for queue in self._queues:
            while len(queue) > _MIN_QUEUE_LENGTH and queue[0].accept_time < min_accept_time:
                self._shed_oldest(queue)

    def shed_lowest(self, count: int) -> None:
        """Reset the oldest `count` sockets of the lowest priorities."""
        for queue in self._queues:
            while queue and count:
                self._shed_oldest(queue)
                count -= 1

    def _shed_oldest(self, queue: deque[QueuedSocket]) -> None:
        queued = queue.popleft()
        if self._history:
            self._history.record_reset(queued.source_host, queued.accept_time)
        shed_connection(queued)


def create_listening_socket(host: str, port: int) -> socket.socket:
    """Return a socket that shares its port with the other workers of the node."""
    try:
        listening = create_tcp_server(host, port, backlog=_ACCEPT_BACKLOG, reuse_port=True)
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
