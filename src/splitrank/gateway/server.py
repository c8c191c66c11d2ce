"""The HTTP server of one worker: listeners, admission before TLS, connection limits, timeouts and draining.

Requests queue in the kernel, at most one for each connection, and the kernel reports how long each has
waited. So there is no queue in the process to bound. Measurements are in journal/overload.md.
"""

import asyncio
import contextlib
import selectors
import socket
import struct
import sys
import time
from collections import OrderedDict
from dataclasses import dataclass
from functools import partial

from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.admission import LoadMonitor, get_queue_delay, has_peer_closed
from splitrank.gateway.connection import Connection
from splitrank.gateway.http import RequestHandler
from splitrank.gateway.tls import TlsTerminator

_LISTEN_BACKLOG = 4096
_SEND_BUFFER_BYTES = 1 << 16  # Holds a whole slate, and bounds the kernel memory of a slow reader.
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_READS_PER_SAMPLE = 16
_BACKLOGGED_DELAY_SECONDS = 0.02
_MAX_SHED_BATCH = 256
_SWEEP_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True, slots=True, kw_only=True)
class ServerLimits:
    max_connections: int
    idle_timeout_seconds: float
    max_transfers: int = 2048  # Connections in a handshake, or with a partial request or response.
    transfer_timeout_seconds: float = 15.0
    request_expiry_seconds: float = 5.0  # A device has given up on a request that has queued this long.
    drain_timeout_seconds: float = 5.0


@dataclass(frozen=True, slots=True, kw_only=True)
class _Listener:
    socket: socket.socket
    is_first_slate: bool
    accept_batch: int  # Under overload, the listeners share the handshake capacity in this ratio.
    max_queue_delay: float  # A connection that has waited longer is reset before TLS.


def _open_listening_socket(host: str, port: int) -> socket.socket:
    """Open a socket that shares `port` with the other workers. Accepted sockets inherit its options."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server((host, port), family=family, backlog=_LISTEN_BACKLOG, reuse_port=True)
    except OSError as error:
        raise SplitRankError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    listener.setblocking(False)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
    if sys.platform == "linux":
        # A connection is accepted with its first bytes, so an unused hedged connection costs nothing.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)
    return listener


class HttpServer:
    def __init__(
        self,
        handle_request: RequestHandler,
        load_monitor: LoadMonitor,
        limits: ServerLimits,
        tls: TlsTerminator | None,
    ) -> None:
        self.handle_request = handle_request
        self.tls = tls
        self.loop = asyncio.get_running_loop()
        self.coarse_time = self.loop.time()  # Advances once per sweep.
        self.connections: set[Connection] = set()
        self.transfer_deadlines: OrderedDict[Connection, float] = OrderedDict()  # Earliest first.
        self._load_monitor = load_monitor
        self._limits = limits
        # The remaining descriptors serve connections that are closed after one response.
        self._max_persistent_connections = limits.max_connections - limits.max_connections // 16
        self._listeners: list[_Listener] = []
        # The listeners, and first-slate connections before their first response. The event loop serves
        # sockets in order of arrival; while it has a backlog, these are also polled out of order.
        self._priority_selector = selectors.DefaultSelector()
        self._priority_connections: set[Connection] = set()
        self._reads_until_sample = 1
        self._is_backlog_expiring = False

    def listen(self, host: str, port: int, *, is_first_slate: bool) -> int:
        """Start accepting connections, and return the bound port."""
        listener = _Listener(
            socket=_open_listening_socket(host, port),
            is_first_slate=is_first_slate,
            accept_batch=16 if is_first_slate else 2,
            max_queue_delay=2.0 if is_first_slate else 0.5,
        )
        self._listeners.append(listener)
        accept_connections = partial(self._accept_connections, listener, listener.accept_batch)
        self.loop.add_reader(listener.socket.fileno(), accept_connections)
        self._priority_selector.register(listener.socket, selectors.EVENT_READ, accept_connections)
        return int(listener.socket.getsockname()[1])

    async def run(self) -> None:
        """Enforce timeouts until cancelled; then finish the requests in progress and close everything."""
        try:
            while True:
                await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
                self._close_overdue_connections()
                metrics.OPEN_CONNECTIONS.set(len(self.connections))
        finally:
            await self._drain()

    def can_keep_connection(self) -> bool:
        """Near the limit, established connections stay and new ones are closed after their response.

        Devices return in a cycle, so evicting the least recently used would close each just before its use.
        """
        return len(self.connections) <= self._max_persistent_connections

    def begin_transfer(self, connection: Connection) -> None:
        """Start the transfer timeout, unless it is running: sending a byte at a time does not extend it."""
        if connection not in self.transfer_deadlines:
            if len(self.transfer_deadlines) >= self._limits.max_transfers:
                self._close_connection(next(iter(self.transfer_deadlines)), "evicted")
            self.transfer_deadlines[connection] = self.coarse_time + self._limits.transfer_timeout_seconds

    def end_transfer(self, connection: Connection) -> None:
        if self.transfer_deadlines.pop(connection, None) and connection in self._priority_connections:
            self._priority_connections.remove(connection)
            self._priority_selector.unregister(connection.descriptor)

    def remove_connection(self, connection: Connection) -> None:
        self.end_transfer(connection)
        self.connections.remove(connection)
        self.loop.remove_reader(connection.descriptor)

    def read_connection(self, connection: Connection) -> None:
        """Serve a readable connection. The queueing delay costs a system call, so it is sampled."""
        self._reads_until_sample -= 1
        if self._reads_until_sample and not self._is_backlog_expiring:
            connection.receive_requests()
            return
        queue_delay = get_queue_delay(connection.socket)
        started_at = time.perf_counter()
        is_expired = queue_delay > self._limits.request_expiry_seconds
        if not connection.receive_requests(is_expired=is_expired):
            # The peer closed the connection: `queue_delay` is the time since its last request.
            self._reads_until_sample = 1
            return
        self._is_backlog_expiring = queue_delay > self._limits.request_expiry_seconds / 2
        if not self._reads_until_sample:
            self._reads_until_sample = _READS_PER_SAMPLE
            self._load_monitor.record_delay(queue_delay)
            metrics.REQUEST_SECONDS.observe(queue_delay + time.perf_counter() - started_at)
            if queue_delay > _BACKLOGGED_DELAY_SECONDS:
                for key, _ in self._priority_selector.select(0):
                    key.data()

    def _accept_connections(self, listener: _Listener, accept_batch: int) -> None:
        for _ in range(accept_batch + _MAX_SHED_BATCH):
            try:
                client_socket = listener.socket.accept()[0]
            except OSError:  # The queue is empty, or the peer has already reset the connection.
                return
            queue_delay = get_queue_delay(client_socket)
            # A device closes the slower of two hedged connections; its handshake would be wasted.
            is_abandoned = self.tls and queue_delay and has_peer_closed(client_socket)
            if is_abandoned or queue_delay > listener.max_queue_delay or not self._reserve_descriptor():
                metrics.CONNECTION_EVENTS.counts["shed"] += 1
                client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
                client_socket.close()
                continue
            self._add_connection(client_socket, is_first_slate=listener.is_first_slate)
            accept_batch -= 1
            if not accept_batch:
                return

    def _reserve_descriptor(self) -> bool:
        if len(self.connections) >= self._limits.max_connections and self.transfer_deadlines:
            self._close_connection(next(iter(self.transfer_deadlines)), "evicted")
        return len(self.connections) < self._limits.max_connections

    def _add_connection(self, client_socket: socket.socket, *, is_first_slate: bool) -> None:
        metrics.CONNECTION_EVENTS.counts["accepted"] += 1
        client_socket.setblocking(False)
        connection = Connection(self, client_socket)
        self.connections.add(connection)
        self.begin_transfer(connection)
        self.loop.add_reader(connection.descriptor, self.read_connection, connection)
        connection.receive_requests()
        if is_first_slate and connection in self.transfer_deadlines:
            self._priority_connections.add(connection)
            self._priority_selector.register(
                connection.descriptor, selectors.EVENT_READ, connection.receive_requests
            )

    def _close_connection(self, connection: Connection, event: str) -> None:
        metrics.CONNECTION_EVENTS.counts[event] += 1
        connection.close()

    def _close_overdue_connections(self) -> None:
        now = self.coarse_time = self.loop.time()
        idle_threshold = now - self._limits.idle_timeout_seconds
        overdue = {connection for connection, deadline in self.transfer_deadlines.items() if deadline < now}
        overdue.update([each for each in self.connections if each.last_response_time < idle_threshold])
        for connection in overdue:
            self._close_connection(connection, "timed_out")

    async def _drain(self) -> None:
        self._max_persistent_connections = 0
        for listener in self._listeners:
            self._accept_connections(listener, _LISTEN_BACKLOG)
            self.loop.remove_reader(listener.socket.fileno())
            self._priority_selector.unregister(listener.socket)
            listener.socket.close()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._limits.drain_timeout_seconds):
                await asyncio.sleep(0.01)  # Reads the requests that have already arrived.
                while self.transfer_deadlines or any(each.is_awaiting_handler for each in self.connections):
                    await asyncio.sleep(0.05)
        for connection in list(self.connections):
            connection.close()
        self._priority_selector.close()
