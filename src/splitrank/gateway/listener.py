"""A listening port with admission control before TLS. Measurements are in journal/overload.md."""

import math
import socket
import sys
from collections import deque
from typing import NamedTuple

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.admission import SourceReputation

_MAX_BACKLOG = 65535  # The kernel lowers it to net.core.somaxconn.
_FLOOD_BACKLOG = 16
_SEND_BUFFER_BYTES = 1 << 16  # Holds a whole response, and bounds the kernel memory of a slow reader.
_HANDSHAKE_DEADLINE_SECONDS = 0.03  # A device hedges after 40 ms.
_MIN_QUEUE_LENGTH = (
    8  # A connection is reset only in favour of a newer one, so these are served however late.
)
_MAX_ACCEPT_COUNT = 256
_RESETS_PER_HANDSHAKE = 0.2
_MAX_RESET_BUDGET = 256.0
_OVERLOAD_END_SECONDS = 1.0  # This long without shedding ends an overload.


class QueuedSocket(NamedTuple):
    socket: socket.socket
    source_host: str
    accept_time: float


def shed_connection(queued: QueuedSocket) -> None:
    """Close with the first bytes unread. That resets the connection, and leaves no state in the kernel."""
    metrics.CONNECTION_EVENTS.counts["shed"] += 1
    queued.socket.close()


class AdmissionQueue(deque[QueuedSocket]):
    """Accepted sockets, oldest first. Lateness that lasts `max_burst_seconds` is overload."""

    def __init__(self, max_burst_seconds: float) -> None:
        self.last_shed_time = -math.inf
        self._max_burst_seconds = max_burst_seconds

    def take_socket(self, now: float) -> QueuedSocket:
        """Return the oldest, or the newest if the oldest is late: in order, every device would be late."""
        is_late = now - self[0].accept_time > _HANDSHAKE_DEADLINE_SECONDS
        return self.pop() if is_late and self._max_burst_seconds < math.inf else self.popleft()

    def remove_late_sockets(self, now: float) -> list[QueuedSocket]:
        """Under overload, remove and return the sockets that have missed the deadline."""
        late_sockets = []
        is_overloaded = now - self.last_shed_time < _OVERLOAD_END_SECONDS
        if self and (is_overloaded or now - self[0].accept_time > self._max_burst_seconds):
            while len(self) > _MIN_QUEUE_LENGTH and now - self[0].accept_time > _HANDSHAKE_DEADLINE_SECONDS:
                late_sockets.append(self.popleft())
        return late_sockets


class Listener:
    """Shares its port with the other workers of the node.

    A reset costs a tenth of a handshake. Once resets exceed their budget the port is flooded: until it has
    run empty, the kernel's queue is short, and drops the excess SYNs at no cost to this process.
    With an infinite `max_burst_seconds`, connections are served in order and never reset for lateness.
    """

    def __init__(self, host: str, port: int, reputation: SourceReputation, max_burst_seconds: float) -> None:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            self.socket = socket.create_server(
                (host, port), family=family, backlog=_MAX_BACKLOG, reuse_port=True
            )
        except OSError as error:
            raise SplitRankError(f"cannot listen on {host}:{port}: {error.strerror}") from error
        self.socket.setblocking(False)
        # Accepted sockets inherit these options.
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
        if sys.platform == "linux":
            # A connection is accepted with its first bytes, so an unused hedged connection costs nothing.
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)
        self.queue = AdmissionQueue(max_burst_seconds)
        self.suspect_queue = AdmissionQueue(max_burst_seconds)  # From sources that present no token.
        self.is_flooded = False
        self._reputation = reputation
        self._reset_budget = _MAX_RESET_BUDGET

    def accept_sockets(self, free_descriptor_count: int, now: float) -> None:
        max_count = _FLOOD_BACKLOG - len(self.queue) if self.is_flooded else _MAX_ACCEPT_COUNT
        try:
            for _ in range(min(max_count, free_descriptor_count)):
                client_socket, address = self.socket.accept()
                if sys.platform != "linux":
                    client_socket.setblocking(False)  # macOS ignores MSG_DONTWAIT in `send`.
                queue = self.suspect_queue if self._reputation.is_suspect(address[0]) else self.queue
                queue.append(QueuedSocket(client_socket, address[0], now))
        except OSError:  # The kernel's queue is empty, or the peer has already reset the connection.
            if self.is_flooded and not self.queue:
                self._set_flooded(False)

    def take_socket(self, queue: AdmissionQueue, now: float) -> QueuedSocket:
        if self._reset_budget < _MAX_RESET_BUDGET:
            self._reset_budget += _RESETS_PER_HANDSHAKE
        if self.is_flooded:
            self.queue.last_shed_time = now
        return queue.take_socket(now)

    def shed_late_connections(self, now: float) -> None:
        for queue in (self.queue, self.suspect_queue):
            for queued in queue.remove_late_sockets(now):
                self.shed_connection(queued, now)

    def shed_connection(self, queued: QueuedSocket, now: float) -> None:
        """Resets of suspects have no budget, because the kernel would drop the SYNs of all sources alike."""
        shed_connection(queued)
        if self._reputation.is_suspect(queued.source_host):
            self.suspect_queue.last_shed_time = now
            return
        self.queue.last_shed_time = now
        if self._reset_budget >= 1:
            self._reset_budget -= 1
        elif not self.is_flooded:
            self._set_flooded(True)

    def close(self) -> None:
        """Stop listening. Queued sockets can still be taken."""
        self.is_flooded, self._reset_budget = False, math.inf
        self.socket.close()

    def _set_flooded(self, is_flooded: bool) -> None:
        self.is_flooded = is_flooded
        self.socket.listen(_FLOOD_BACKLOG if is_flooded else _MAX_BACKLOG)
