"""A listening port with admission control before TLS. Measurements are in journal/overload.md."""

import socket
import struct
import sys
import time
from collections import deque

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.admission import get_queue_delay

_BACKLOG = 4096
_SEND_BUFFER_BYTES = 1 << 16  # Holds a whole slate, and bounds the kernel memory of a slow reader.
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_MAX_QUEUE_DELAY_SECONDS = 1.0
_OVERLOAD_QUEUE_DELAY_SECONDS = 0.024  # A device hedges after 40 ms.
_MAX_BACKLOG_SECONDS = 0.25
_MAX_SHED_BATCH = 512
_SHORT_BACKLOG_SECONDS = 1.0


def shed_connection(client_socket: socket.socket) -> None:
    """Reset the connection, which tells the device to back off, and leaves no state in the kernel."""
    metrics.CONNECTION_EVENTS.counts["shed"] += 1
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
    client_socket.close()


class Listener:
    """Shares its port with the other workers of the node."""

    def __init__(self, host: str, port: int, *, is_first_slate: bool) -> None:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            self.socket = socket.create_server((host, port), family=family, backlog=_BACKLOG, reuse_port=True)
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
        self._backlog_start_time: float | None = None
        self._last_flood_time: float | None = None

    def accept_sockets(self) -> deque[socket.socket]:
        """Return the next batch of connections, after resetting those that have waited too long.

        A queue that has not emptied for _MAX_BACKLOG_SECONDS is overload. With a long queue, every device
        would wait long enough to hedge, and so double the load; so the limit on waiting becomes short. A
        connection is reset only to make room for a newer one, so a full batch is served however late.
        """
        now = time.monotonic()
        backlog_start_time = self._backlog_start_time or now
        is_overloaded = now - backlog_start_time > _MAX_BACKLOG_SECONDS
        max_queue_delay = _OVERLOAD_QUEUE_DELAY_SECONDS if is_overloaded else _MAX_QUEUE_DELAY_SECONDS
        batch: deque[socket.socket] = deque()
        shed_count = 0
        while shed_count < _MAX_SHED_BATCH:
            if len(batch) == self._batch_size and get_queue_delay(batch[0]) <= max_queue_delay:
                break
            try:
                batch.append(self.socket.accept()[0])
            except OSError:  # The queue is empty, or the peer has already reset the connection.
                break
            if len(batch) > self._batch_size:
                shed_connection(batch.popleft())
                shed_count += 1
        self._backlog_start_time = backlog_start_time if len(batch) == self._batch_size else None
        self._adjust_backlog(
            now, is_flooded=shed_count > self._batch_size, is_full=len(batch) == self._batch_size
        )
        return batch

    def _adjust_backlog(self, now: float, *, is_flooded: bool, is_full: bool) -> None:
        """While resets outnumber handshakes, shorten the kernel's queue, so that it drops the excess SYNs.

        A reset costs a tenth of a handshake, and a device that ignores backoff returns at once. A dropped SYN
        costs this process nothing, and the device's TCP waits a second before it retries.
        """
        if self._last_flood_time is None:
            if is_flooded:
                self._last_flood_time = now
                self.socket.listen(3 * self._batch_size)
        elif is_full:
            self._last_flood_time = now
        elif now - self._last_flood_time > _SHORT_BACKLOG_SECONDS:
            self._last_flood_time = None
            self.socket.listen(_BACKLOG)
