"""A listening port with admission control before TLS. Measurements are in journal/overload.md."""

import math
import socket
import sys
import time
from collections import deque

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.admission import get_queue_delay

_MAX_BACKLOG = 4096
_SEND_BUFFER_BYTES = 1 << 16  # Holds a whole slate, and bounds the kernel memory of a slow reader.
_OVERLOAD_QUEUE_DELAY_SECONDS = 0.024  # A device hedges after 40 ms.
_MAX_SHED_BATCH = 512
_MAX_RESETS_PER_HANDSHAKE = 0.5
_WINDOW_SECONDS = 0.05
_OVERLOAD_END_SECONDS = 1.0  # This long without a reset ends an overload.


def shed_connection(client_socket: socket.socket) -> None:
    """Close with the first bytes unread. That resets the connection, and leaves no state in the kernel."""
    metrics.CONNECTION_EVENTS.counts["shed"] += 1
    client_socket.close()


class Listener:
    """Shares its port with the other workers of the node.

    A queue that has not been empty for `max_burst_seconds` is overload; until then it is served in order.
    """

    def __init__(self, host: str, port: int, *, is_first_slate: bool, max_burst_seconds: float) -> None:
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
        self.is_first_slate = is_first_slate
        # Under overload, the two ports share the capacity for handshakes in this ratio.
        self._batch_size = 64 if is_first_slate else 8
        self._max_burst_seconds = max_burst_seconds
        self._queue_start_time = math.inf  # Since when the queue has not been empty.
        self._last_shed_time = -math.inf
        self._backlog = _MAX_BACKLOG
        self._window_start_time = time.monotonic()
        self._served_count = self._shed_count = 0

    def accept_sockets(self) -> deque[socket.socket]:
        """Return the next batch of connections. Under overload, first reset those that are late.

        With a long queue, every device would wait long enough to hedge, and so double the load. A connection
        is reset only to make room for a newer one, so a full batch is served however late.
        """
        now = time.monotonic()
        was_shedding = now - self._last_shed_time < _OVERLOAD_END_SECONDS
        batch: deque[socket.socket] = deque()
        is_full, shed_count = self._fill_batch(batch, self._batch_size), 0
        if was_shedding or now - self._queue_start_time > self._max_burst_seconds:
            while (
                is_full
                and shed_count < _MAX_SHED_BATCH
                and get_queue_delay(batch[0]) > _OVERLOAD_QUEUE_DELAY_SECONDS
            ):
                is_full = self._fill_batch(batch, 2 * self._batch_size)
                while len(batch) > self._batch_size:
                    shed_connection(batch.popleft())
                    shed_count += 1
        self._queue_start_time = min(self._queue_start_time, now) if is_full else math.inf
        if shed_count:
            self._last_shed_time = now
        self._served_count += len(batch)
        self._shed_count += shed_count
        if now - self._window_start_time >= _WINDOW_SECONDS:
            self._adjust_backlog(is_shedding=was_shedding or shed_count > 0)
            self._window_start_time, self._served_count, self._shed_count = now, 0, 0
        return batch

    def _fill_batch(self, batch: deque[socket.socket], size: int) -> bool:
        try:
            while len(batch) < size:
                batch.append(self.socket.accept()[0])
        except OSError:  # The queue is empty, or the peer has already reset the connection.
            return False
        return True

    def _adjust_backlog(self, *, is_shedding: bool) -> None:
        """Size the kernel's queue so that it drops the SYNs beyond _MAX_RESETS_PER_HANDSHAKE.

        A reset costs a twentieth of a handshake, and sends the device away. A dropped SYN costs this process
        nothing, but the device keeps trying. The queue's throughput is proportional to its length.
        """
        backlog, total_count = _MAX_BACKLOG, self._served_count + self._shed_count
        if is_shedding and total_count:
            factor = (1 + _MAX_RESETS_PER_HANDSHAKE) * self._served_count / total_count
            length = min(self._backlog, total_count) if factor < 1 else self._backlog
            backlog = min(max(int(length * factor), 2 * self._batch_size), _MAX_BACKLOG)
        if backlog != self._backlog:
            self._backlog = backlog
            self.socket.listen(backlog)
