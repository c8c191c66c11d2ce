"""The HTTP server of one worker: the order in which it serves connections, and draining.

Requests on established connections queue in the kernel, which reports how long each has waited.
New connections queue in the process, by port. Measurements are in journal/overload.md.
"""

import asyncio
import contextlib
import math
import select
from collections import deque
from enum import IntEnum
from itertools import zip_longest
from typing import NamedTuple

from splitrank.environment import get_monotonic_time
from splitrank.gateway import metrics
from splitrank.gateway.admission import LoadMonitor, SourceReputation
from splitrank.gateway.https.connection import MAX_ANONYMOUS_COST, Connection, ConnectionContext
from splitrank.gateway.https.connection_table import ConnectionTable, ServerLimits, TableEntry
from splitrank.gateway.https.listener import AdmissionQueue, BackgroundListener, Listener, shed_connection
from splitrank.gateway.https.messages import RequestHandler
from splitrank.gateway.https.poller import READABLE
from splitrank.gateway.https.tcp_info import has_peer_closed
from splitrank.gateway.https.tls import TlsTerminator

_EVENTS_PER_ROUND = 64
_HANDSHAKES_PER_ROUND = 16  # For each port.
_MAX_SPARE_ROUND_SECONDS = 0.01
_DEFERRED_STEPS_PER_ROUND = 8
_READS_PER_SAMPLE = 16
_SWEEP_INTERVAL_SECONDS = 1.0
_COALESCING_UTILIZATION = 0.5
_COALESCING_HOST_COUNT = 16  # Addresses that have connected since the last sweep.


def run_in_stages(connections: list[TableEntry]) -> None:
    """Run each stage for all connections in turn. The processor's caches hold the code of one stage only."""
    deque(zip_longest(*[connection.serve() for connection in connections]), maxlen=0)


class Port(IntEnum):
    FIRST_SLATE = 0
    MAIN = 1
    BACKGROUND = 2


class _TrafficClass(NamedTuple):
    """An admission queue, and how many of its connections start in one round."""

    port: Port
    listener: Listener
    queue: AdmissionQueue
    context: ConnectionContext
    is_low_priority: bool  # Gets a batch only in a round that leaves no other work.
    batch_size: int
    busy_batch_size: int  # While established connections have a backlog.


class HttpServer:
    """Works in rounds of a few milliseconds: established connections first, then new ones by priority."""

    def __init__(
        self,
        handle_request: RequestHandler,
        load_monitor: LoadMonitor,
        limits: ServerLimits,
        tls: TlsTerminator | None,
    ) -> None:
        self.table = ConnectionTable(limits, self._schedule_round)
        self._handle_request = handle_request
        self._tls = tls
        self._loop = asyncio.get_running_loop()
        self._load_monitor = load_monitor
        self._limits = limits
        self._reputation = SourceReputation()
        self._listeners: dict[int, Listener] = {}  # By descriptor.
        self._background: BackgroundListener | None = None
        self._listener_poll = select.poll()
        self._traffic_classes: list[_TrafficClass] = []  # Highest priority first.
        self._queues: list[AdmissionQueue] = []
        self._next_round: asyncio.Handle | None = None
        self._reads_until_sample = 1
        self._has_queued_sockets = False
        self._spare_batch_size = _HANDSHAKES_PER_ROUND // 2  # For each low-priority class.
        self._admission_time = 0.0
        self._is_coalescing = False  # Rounds start on a timer, and not as soon as a socket is ready.
        self._period_end_time = 0.0
        self._recent_hosts: set[str] = set()
        self._loop.add_reader(self.table.poller.fileno(), self._serve_round)

    def listen(self, host: str, port_number: int, port: Port) -> int:
        """Start accepting connections, and return the bound port number."""
        if self._tls:
            max_burst_seconds = self._limits.max_burst_seconds
            batch_sizes = _HANDSHAKES_PER_ROUND, 2 if port is Port.FIRST_SLATE else 1
        else:  # A new connection is then as cheap as a request, and a load balancer opens them at will.
            max_burst_seconds, batch_sizes = math.inf, (_EVENTS_PER_ROUND, _EVENTS_PER_ROUND)
        arguments = host, port_number, self._reputation, max_burst_seconds
        if self._tls and port is Port.BACKGROUND:
            self._background = BackgroundListener(*arguments, self._limits.max_waiting_connections)
            listener: Listener = self._background
        else:
            listener = Listener(*arguments)
        self._listeners[listener.descriptor] = listener
        self.table.poller.register(listener.descriptor, READABLE)
        self._listener_poll.register(listener.descriptor, READABLE)
        for queue in (listener.queue, listener.suspect_queue):
            context = ConnectionContext(self.table, self._tls, self._handle_request, self._reputation)
            is_low_priority = port is Port.BACKGROUND or queue is listener.suspect_queue
            self._traffic_classes.append(
                _TrafficClass(port, listener, queue, context, is_low_priority, *batch_sizes)
            )
            self._queues.append(queue)
        self._traffic_classes.sort(key=lambda each: (each.is_low_priority, each.port))
        return int(listener.socket.getsockname()[1])

    async def run(self) -> None:
        """Enforce timeouts until cancelled; then finish the requests in progress and close everything."""
        try:
            while True:
                await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
                self.table.close_overdue_connections()
                self._reputation.end_window()
                self._update_coalescing()
                metrics.OPEN_CONNECTIONS.set(len(self.table.connections))
        finally:
            await self._stop()

    def _update_coalescing(self) -> None:
        """Waiting for a batch suits many independent clients, but would throttle a few in a closed loop."""
        min_utilization = _COALESCING_UTILIZATION / (2 if self._is_coalescing else 1)
        is_coalescing = (
            len(self._recent_hosts) >= _COALESCING_HOST_COUNT
            and self._load_monitor.utilization >= min_utilization
        )
        self._recent_hosts.clear()
        self._set_coalescing(is_coalescing)

    def _set_coalescing(self, is_coalescing: bool) -> None:
        if is_coalescing and not self._is_coalescing:
            self._loop.remove_reader(self.table.poller.fileno())
            self._schedule_round()
        elif self._is_coalescing and not is_coalescing:
            self._loop.add_reader(self.table.poller.fileno(), self._serve_round)
        self._is_coalescing = is_coalescing

    def _serve_round(self) -> None:
        connections, deferred_connections = self.table.connections, self.table.deferred_connections
        if self._next_round:
            self._next_round.cancel()
            self._next_round = None
        events = self.table.poller.poll(0, _EVENTS_PER_ROUND)
        is_busy = len(events) >= _EVENTS_PER_ROUND
        self._load_monitor.has_drained |= not is_busy
        try:
            ready_connections, ready_listeners = [], []
            for descriptor, _ in events:
                connection = connections.get(descriptor)
                if connection is None:
                    ready_listeners.append(self._listeners.get(descriptor))
                elif connection.anonymous_cost > MAX_ANONYMOUS_COST and not connection.is_awaiting_handler:
                    connection.defer()
                else:
                    ready_connections.append(connection)
            if ready_connections:
                self._serve_connections(ready_connections)
            if ready_listeners or is_busy or self._has_queued_sockets:
                self._has_queued_sockets = self._admit_connections(ready_listeners, is_busy=is_busy)
            if deferred_connections:
                count = min(len(deferred_connections), _DEFERRED_STEPS_PER_ROUND)
                batch = [deferred_connections.popleft() for _ in range(count)]
                run_in_stages([connection for connection in batch if connection.descriptor >= 0])
        finally:
            if not is_busy:  # The sample's queue is gone.
                self.table.queue_delay = 0.0
            if self._has_queued_sockets or deferred_connections or (is_busy and self._is_coalescing):
                self._schedule_round()
            elif self._is_coalescing and not self._next_round:
                self._period_end_time = max(
                    self._period_end_time + self._limits.coalescing_seconds, self._loop.time()
                )
                self._next_round = self._loop.call_at(self._period_end_time, self._serve_round)

    def _schedule_round(self) -> None:
        self._next_round = self._next_round or self._loop.call_soon(self._serve_round)

    def _serve_connections(self, connections: list[TableEntry]) -> None:
        """The queueing delay costs system calls, so it is sampled unless requests are about to expire."""
        self._reads_until_sample -= len(connections)
        # For a connection that its peer has closed, the delay would be the time since its last request.
        sample = None
        if self._reads_until_sample <= 0:
            sample = next((each for each in connections if each.has_unread_bytes()), None)
        if sample is None:
            run_in_stages(connections)
            return
        queue_delay, started_at = sample.get_queue_delay(), get_monotonic_time()
        self.table.queue_delay = queue_delay
        if queue_delay > self._limits.request_expiry_seconds / 2:
            for connection in connections:
                if (
                    connection.get_queue_delay() > self._limits.request_expiry_seconds
                    and connection.has_unread_bytes()
                ):
                    metrics.CONNECTION_EVENTS.counts["expired"] += 1
                    connection.close()
        else:
            self._reads_until_sample = _READS_PER_SAMPLE
        run_in_stages([connection for connection in connections if connection.descriptor >= 0])
        metrics.REQUEST_SECONDS.observe(queue_delay + get_monotonic_time() - started_at)

    def _admit_connections(self, ready_listeners: list[Listener | None], *, is_busy: bool) -> bool:
        """Accept, shed and start new connections, and return whether any remain."""
        now = get_monotonic_time()
        self._update_spare_batch_size(now)
        if is_busy:  # A listener's event may be behind thousands of others.
            ready_listeners = [
                self._listeners.get(descriptor) for descriptor, _ in self._listener_poll.poll(0)
            ]
        for listener in self._listeners.values():
            if listener.is_flooded or listener in ready_listeners:
                listener.accept_sockets(self._free_descriptors(now), now)
        has_spare_time, has_queued_sockets = not is_busy, False
        for traffic in self._traffic_classes:
            if traffic.queue:
                traffic.listener.shed_late_connections(now)
                if not traffic.is_low_priority:
                    self._start_connections(
                        traffic, traffic.busy_batch_size if is_busy else traffic.batch_size, now
                    )
                    has_spare_time &= not (traffic.queue or traffic.listener.is_flooded)
                    if traffic.queue.last_shed_time == now:
                        self._load_monitor.record_shedding()
                elif has_spare_time:
                    self._start_connections(traffic, self._spare_batch_size, now)
                elif traffic.queue is traffic.listener.queue:  # The background port is never starved.
                    self._start_connections(traffic, 1, now)
                has_queued_sockets |= bool(traffic.queue) or traffic.listener.is_flooded
        return has_queued_sockets

    def _update_spare_batch_size(self, now: float) -> None:
        """Keep rounds short: at 80% load, each millisecond of low-priority work adds five to a round."""
        if self._has_queued_sockets:  # The previous round then did not wait.
            is_slow = now - self._admission_time > _MAX_SPARE_ROUND_SECONDS
            size = self._spare_batch_size * 3 // 4 if is_slow else self._spare_batch_size + 1
            self._spare_batch_size = min(max(size, 1), _HANDSHAKES_PER_ROUND)
        self._admission_time = now

    def _start_connections(self, traffic: _TrafficClass, max_count: int, now: float) -> None:
        connections: list[TableEntry] = []
        while traffic.queue and len(connections) < max_count:
            queued = traffic.queue.take_socket(now)
            queue_delay = now - queued.accept_time
            # A device closes the slower of two hedged connections; its handshake would be wasted.
            if queue_delay > self._limits.request_expiry_seconds or (
                self._tls and has_peer_closed(queued.socket)
            ):
                shed_connection(queued)
                continue
            self._recent_hosts.add(queued.source_host)
            metrics.CONNECTION_EVENTS.counts["accepted"] += 1
            self._reputation.record_connection(queued.source_host)
            connections.append(Connection(traffic.context, queued.socket, queued.source_host))
            if not (self._tls or traffic.is_low_priority):
                self._load_monitor.record_accept_delay(queue_delay)
        if self._background:
            self._background.allowed_waiting_count += len(connections)
        run_in_stages(connections)

    def _free_descriptors(self, now: float) -> int:
        """Return how many sockets may be accepted. At the limit, shorten the largest queue or pool first."""
        table = self.table
        free_count = self._limits.max_connections - len(table.connections) - sum(map(len, self._queues))
        if free_count > 0:
            return free_count
        traffic = max(self._traffic_classes, key=lambda each: len(each.queue))
        if traffic.queue and len(traffic.queue) >= table.evictable_count // 8:
            count = math.ceil(len(traffic.queue) / 8)
            for _ in range(count):
                shed_connection(traffic.queue.popleft())
            traffic.queue.last_shed_time = now
            return count
        count = math.ceil(table.evictable_count / 64)
        for _ in range(count):
            table.evict_connection()
        return count

    async def _stop(self) -> None:
        table = self.table
        table.is_draining = True
        self._set_coalescing(False)
        self._has_queued_sockets = self._admit_connections([], is_busy=True)
        while self._listeners:
            self._listeners.popitem()[1].close()
        self._schedule_round()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._limits.drain_timeout_seconds):
                await asyncio.sleep(0.01)  # Reads the requests that have already arrived.
                while self._next_round or table.has_request_in_progress():
                    await asyncio.sleep(0.05)
        self._loop.remove_reader(table.poller.fileno())
        if self._next_round:
            self._next_round.cancel()
        for traffic in self._traffic_classes:
            while traffic.queue:
                shed_connection(traffic.queue.pop())
        for connection in list(table.connections.values()):
            connection.close()
        table.poller.close()
