"""The HTTP server of one worker: listeners, admission before TLS, connection limits, timeouts and draining.

Requests queue in the kernel, at most one for each connection, and the kernel reports how long each has
waited. So there is no queue in the process to bound. Measurements are in journal/overload.md.
"""

import asyncio
import contextlib
import math
import selectors
import socket
import time
from collections import OrderedDict
from dataclasses import dataclass
from functools import partial

from splitrank.gateway import metrics
from splitrank.gateway.admission import LoadMonitor, get_queue_delay, has_peer_closed
from splitrank.gateway.connection import Connection
from splitrank.gateway.http import RequestHandler
from splitrank.gateway.listener import Listener, shed_connection
from splitrank.gateway.tls import TlsTerminator

_READS_PER_SAMPLE = 16
_PRIORITY_INTERVAL_SECONDS = 0.02
_SWEEP_INTERVAL_SECONDS = 1.0
_IDLE_SWEEPS_PER_TIMEOUT = 15  # Each reads every connection.


@dataclass(frozen=True, slots=True, kw_only=True)
class ServerLimits:
    max_connections: int
    idle_timeout_seconds: float
    max_transfers: int = 2048  # Connections in a handshake, or with a partial request or response.
    transfer_timeout_seconds: float = 15.0
    request_expiry_seconds: float = 5.0  # A device has given up on a request that has queued this long.
    drain_timeout_seconds: float = 5.0
    # How long an accept queue may stand before connections are reset. A reset on the main port postpones a
    # sync by about a minute, which a burst that drains within seconds does not justify.
    max_burst_seconds: float = 3.0
    max_first_slate_burst_seconds: float = 0.25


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
        self._listeners: list[Listener] = []
        # The first-slate listener, and its connections before their first response. The event loop serves
        # sockets in order of arrival; while it has a backlog, these are also polled out of order. The main
        # port is not: its new connections are then mostly hedges of the requests in that backlog.
        self._priority_selector = selectors.DefaultSelector()
        self._priority_connections: set[Connection] = set()
        self._last_priority_time = 0.0
        self._next_idle_sweep_time = 0.0
        self._reads_until_sample = 1
        self._is_backlog_expiring = False

    def listen(self, host: str, port: int, *, is_first_slate: bool) -> int:
        """Start accepting connections, and return the bound port."""
        limits = self._limits
        max_burst_seconds = (
            limits.max_first_slate_burst_seconds if is_first_slate else limits.max_burst_seconds
        )
        if not self.tls:
            max_burst_seconds = math.inf  # A reset would save no handshake, and break a load balancer's pool.
        listener = Listener(host, port, is_first_slate=is_first_slate, max_burst_seconds=max_burst_seconds)
        self._listeners.append(listener)
        accept_connections = partial(self._accept_connections, listener)
        self.loop.add_reader(listener.socket.fileno(), accept_connections)
        if is_first_slate:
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
            if min(queue_delay, started_at - self._last_priority_time) > _PRIORITY_INTERVAL_SECONDS:
                for key, _ in self._priority_selector.select(0):
                    key.data()
                self._last_priority_time = time.perf_counter()

    def _accept_connections(self, listener: Listener) -> None:
        for client_socket in listener.accept_sockets():
            # A device closes the slower of two hedged connections; its handshake would be wasted.
            if (self.tls and has_peer_closed(client_socket)) or not self._reserve_descriptor():
                shed_connection(client_socket)
            else:
                self._add_connection(client_socket, is_first_slate=listener.is_first_slate)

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
        overdue = {connection for connection, deadline in self.transfer_deadlines.items() if deadline < now}
        if now >= self._next_idle_sweep_time:
            self._next_idle_sweep_time = now + self._limits.idle_timeout_seconds / _IDLE_SWEEPS_PER_TIMEOUT
            idle_threshold = now - self._limits.idle_timeout_seconds
            overdue.update([each for each in self.connections if each.last_response_time < idle_threshold])
        for connection in overdue:
            self._close_connection(connection, "timed_out")

    async def _drain(self) -> None:
        self._max_persistent_connections = 0
        for listener in self._listeners:
            self._accept_connections(listener)
            self.loop.remove_reader(listener.socket.fileno())
            if listener.is_first_slate:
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
