"""A listening port with admission control before TLS. Measurements are in journal/overload.md."""

import math
import socket
import sys
from collections import deque
from typing import NamedTuple

import psutil

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.admission import SourceReputation
from splitrank.gateway.https.poller import READABLE, Poller
from splitrank.gateway.https.tcp_info import get_accept_queue_size

_BACKLOG = 4096  # The default of net.core.somaxconn, to which the kernel lowers it.
_OVERLOAD_BACKLOG = 32  # What a port admits between two floods, however long a starved worker's round takes.
_SEND_BUFFER_BYTES = 1 << 16  # Holds a whole response, and bounds the kernel memory of a slow reader.
_HANDSHAKE_DEADLINE_SECONDS = 0.03  # A device hedges after 40 ms.
_MIN_QUEUE_LENGTH = 8  # These are served however late, since no newer connection replaces them.
_MIN_LATE_COUNT = 32  # With fewer, a stall of the worker would pass for a low rate.
_MAX_ACCEPT_COUNT = 256
_MAX_SOCKET_COUNT = 32
# A waiting connection takes one page of TCP memory, which Linux restricts from 6% of the RAM on.
_RAM_BYTES_PER_WAITING_CONNECTION = 32 * 4096
_OVERLOAD_END_SECONDS = 1.0  # This long without shedding ends an overload.
_BACKGROUND_QUEUE_LENGTH = 16  # In the process.
_INITIAL_WAITING_COUNT = 1024
_BACKGROUND_FLOOD_SECONDS = 2.0  # Many round trips, because each flood wastes the connects in flight.


class _ListeningSocket(socket.socket):
    """`accept` reads these for each connection, and the base class converts them to enums each time."""

    family = socket.SocketType.family  # type: ignore[assignment]
    type = socket.SocketType.type  # type: ignore[assignment]


class QueuedSocket(NamedTuple):
    socket: socket.socket
    source_host: str
    accept_time: float


def shed_connection(queued: QueuedSocket) -> None:
    """Close with the first bytes unread. That resets the connection, and leaves no state in the kernel."""
    metrics.CONNECTION_EVENTS.counts["shed"] += 1
    queued.socket.close()


class AdmissionQueue(deque[QueuedSocket]):
    """Accepted sockets, oldest first. A wait or a backlog of `max_burst_seconds` is overload."""

    def __init__(self, max_burst_seconds: float) -> None:
        self.last_shed_time = -math.inf
        self.max_burst_seconds = max_burst_seconds
        self._late_count = 0  # Sockets taken since the oldest became late.

    def take_socket(self, now: float) -> QueuedSocket:
        """Return the oldest, or the newest if the oldest is late: in order, every device would be late."""
        is_late = now - self[0].accept_time > _HANDSHAKE_DEADLINE_SECONDS
        self._late_count = self._late_count + 1 if is_late else 0
        return self.pop() if is_late and self.max_burst_seconds < math.inf else self.popleft()

    def is_overloaded(self, now: float) -> bool:
        if now - self.last_shed_time < _OVERLOAD_END_SECONDS:
            return len(self) >= _OVERLOAD_BACKLOG or self._has_waited(_HANDSHAKE_DEADLINE_SECONDS, now)
        # At the rate so far, the queue takes `len(self) / _late_count` times the oldest's wait to drain.
        served_ratio = self._late_count / len(self) if _MIN_LATE_COUNT <= self._late_count < len(self) else 1
        return self._has_waited(served_ratio * self.max_burst_seconds, now)

    def shed_older_connections(self, max_delay_seconds: float, now: float) -> None:
        self.last_shed_time = now
        while self._has_waited(max_delay_seconds, now):
            shed_connection(self.popleft())

    def _has_waited(self, seconds: float, now: float) -> bool:
        return len(self) > _MIN_QUEUE_LENGTH and now - self[0].accept_time > seconds


def get_max_waiting_count(cores_per_worker: float) -> int:
    """Return how many connections may wait for one worker, given the machine's memory for each core."""
    ram_bytes = psutil.virtual_memory().total * cores_per_worker / (psutil.cpu_count() or 1)
    return min(int(ram_bytes / _RAM_BYTES_PER_WAITING_CONNECTION), _MAX_SOCKET_COUNT * _BACKLOG)


def _create_listening_socket(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listening = socket.create_server((host, port), family=family, backlog=_BACKLOG, reuse_port=True)
    except OSError as error:
        raise SplitRankError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    listening = _ListeningSocket(fileno=listening.detach())
    listening.setblocking(False)
    # Accepted sockets inherit these options.
    listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listening.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
    if sys.platform == "linux":
        # A connection is accepted with its first bytes, so an unused hedged connection costs nothing.
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)
        # The first reply then carries the ACK of those bytes, which saves a packet.
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
    return listening


class Listener:
    """Shares its port with the other workers of the node.

    An overloaded port is flooded until its queue has run out: it accepts nothing, and with a backlog of 0 the
    kernel drops every SYN. So a refusal costs one packet, and an admitted connection is rarely wasted.
    With an infinite `max_burst_seconds`, connections are served in order and never refused for lateness.
    """

    def __init__(self, host: str, port: int, reputation: SourceReputation, max_burst_seconds: float) -> None:
        self.socket = _create_listening_socket(host, port)
        self.descriptor = self.socket.fileno()  # Readable while the kernel has a connection to accept.
        self.queue = AdmissionQueue(max_burst_seconds)
        self.suspect_queue = AdmissionQueue(max_burst_seconds)  # From sources that present no token.
        self.is_flooded = False
        self._backlog = _BACKLOG
        self._backlog_start_time = math.inf  # Since then, the kernel's queue has not run empty.
        self._sockets = [self.socket]
        self._reputation = reputation

    def accept_sockets(self, free_descriptor_count: int, now: float) -> None:
        if self._backlog < _BACKLOG and len(self.queue) <= _MIN_QUEUE_LENGTH:
            is_overloaded = self.is_flooded or now - self.queue.last_shed_time < _OVERLOAD_END_SECONDS
            self._set_backlog(_OVERLOAD_BACKLOG if is_overloaded else _BACKLOG)
        if not self.is_flooded:
            count = min(_MAX_ACCEPT_COUNT, free_descriptor_count)
            has_backlog = (
                all(self._accept_socket(self.socket, now) for _ in range(count))
                and count == _MAX_ACCEPT_COUNT
            )
            self._backlog_start_time = min(self._backlog_start_time, now) if has_backlog else math.inf

    def shed_late_connections(self, now: float) -> None:
        """Suspects are reset, because the kernel would drop the SYNs of all sources alike."""
        if self.suspect_queue.is_overloaded(now):
            self.suspect_queue.shed_older_connections(_HANDSHAKE_DEADLINE_SECONDS, now)
        max_burst_seconds = self.queue.max_burst_seconds
        # Behind a standing queue in the kernel, every connection may be abandoned, so that none queues here.
        is_behind = now - self._backlog_start_time > max_burst_seconds / 4
        if is_behind or (max_burst_seconds < math.inf and self.queue.is_overloaded(now)):
            self.queue.shed_older_connections(max_burst_seconds, now)
            self._set_backlog(0)

    def close(self) -> None:
        """Stop listening. Queued sockets can still be taken."""
        self.is_flooded = False
        while self._sockets:
            self._sockets.pop().close()

    def _accept_socket(self, listening: socket.socket, now: float) -> bool:
        try:
            client_socket, address = listening.accept()
        except OSError:  # The kernel's queue is empty, or the peer has already reset the connection.
            return False
        if sys.platform != "linux":
            client_socket.setblocking(False)  # macOS ignores MSG_DONTWAIT in `send`.
        queue = self.suspect_queue if self._reputation.is_suspect(address[0]) else self.queue
        queue.append(QueuedSocket(client_socket, address[0], now))
        return True

    def _set_backlog(self, backlog: int) -> None:
        if backlog != self._backlog and self._sockets:
            self._backlog, self.is_flooded = backlog, not backlog
            for listening in self._sockets:
                listening.listen(backlog)


class BackgroundListener(Listener):
    """Up to `max_waiting_count` connections wait in the kernel, in order, until the worker has spare time.

    There they take no descriptor and no CPU time, and their devices do not retry. One listening socket holds
    only _BACKLOG of them, so several share the port. When they are full, the port is flooded.
    Entering the queue takes five packets, so it also may grow no faster than the worker serves connections.
    """

    def __init__(
        self,
        host: str,
        port: int,
        reputation: SourceReputation,
        max_burst_seconds: float,
        max_waiting_count: int,
    ) -> None:
        super().__init__(host, port, reputation, max_burst_seconds)
        self.queue = AdmissionQueue(math.inf)
        while len(self._sockets) < max_waiting_count / _BACKLOG:
            self._sockets.append(_create_listening_socket(host, self.socket.getsockname()[1]))
        self._poller = Poller()
        self._sockets_by_descriptor = {listening.fileno(): listening for listening in self._sockets}
        for descriptor in self._sockets_by_descriptor:
            self._poller.register(descriptor, READABLE)
        self.descriptor = self._poller.fileno()
        self.allowed_waiting_count = (
            _INITIAL_WAITING_COUNT  # The server adds 1 for each handshake on any port.
        )
        self._flood_end_time = -math.inf

    def accept_sockets(self, free_descriptor_count: int, now: float) -> None:
        if not self.is_flooded:
            length, limit = get_accept_queue_size(self.socket)
            # An eighth of the limit is left for connects in flight.
            if length >= min(limit - limit // 8, self.allowed_waiting_count / len(self._sockets)):
                self._flood_end_time = now + _BACKGROUND_FLOOD_SECONDS
        remaining_count = min(_MAX_ACCEPT_COUNT, free_descriptor_count)
        while (count := min(_BACKGROUND_QUEUE_LENGTH - len(self.queue), remaining_count)) > 0:
            # epoll reports the ready sockets in rotation, so their queues advance together.
            if not (events := self._poller.poll(0, count)[:count]):
                self._flood_end_time, self.allowed_waiting_count = -math.inf, _INITIAL_WAITING_COUNT
                break
            remaining_count -= len(events)
            for descriptor, _ in events:
                self._accept_socket(self._sockets_by_descriptor[descriptor], now)
        self._set_backlog(0 if now < self._flood_end_time else _BACKLOG)
