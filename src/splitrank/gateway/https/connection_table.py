"""The open connections of one worker, with their limits, timeouts and order of eviction."""

import math
import select
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from splitrank.environment import get_monotonic_time
from splitrank.gateway import metrics
from splitrank.gateway.https.messages import PendingResponse, Request, RequestHead
from splitrank.gateway.rounds import DRAIN_TIMEOUT_SECONDS

_IDLE_SWEEPS_PER_TIMEOUT = 15  # Each reads every connection.


@dataclass(frozen=True, slots=True, kw_only=True)
class ServerLimits:
    max_connections: int
    idle_timeout_seconds: float
    max_evictable_connections: int = 8192
    transfer_timeout_seconds: float = 15.0  # For each step of a handshake, a request or a response.
    request_expiry_seconds: float = 5.0  # A device has given up on a request that has queued this long.
    drain_timeout_seconds: float = DRAIN_TIMEOUT_SECONDS
    coalescing_seconds: float = 0.012  # The period of a busy worker's rounds.
    sole_coalescing_seconds: float | None = None  # It replaces that while the worker gets few datagrams.
    handshakes_per_round: int = 16
    # How long handshakes queue before they are reset. A device soon repeats one that took under 0.9 s.
    max_burst_seconds: float = 1.0


class TableEntry(Protocol):
    descriptor: int
    last_response_time: float
    is_awaiting_handler: bool
    anonymous_cost: int
    pool: "EvictionPool | None"

    def receive_request(self) -> Request | None: ...

    def send_response(self, head: RequestHead, response: PendingResponse) -> None: ...

    def get_queue_delay(self) -> float: ...

    def has_unread_bytes(self) -> bool: ...

    def defer(self) -> None: ...

    def close(self) -> None: ...


EvictionPool = OrderedDict[TableEntry, float]  # Deadlines, earliest first.


class ConnectionTable:
    """A connection is evictable until it has presented a token, and during any partial transfer.

    Evictable connections are pooled by source and progress, and the oldest of the largest pool is evicted.
    So a flood of one kind of connection displaces only its own kind.
    """

    def __init__(
        self, limits: ServerLimits, poller: select.epoll, schedule_round: Callable[[], None]
    ) -> None:
        self.limits = limits
        self.poller = poller
        self.connections: dict[int, TableEntry] = {}  # By descriptor.
        self.deferred_connections: deque[TableEntry] = deque()  # Not polled; served at a low priority.
        self.pools: defaultdict[int, EvictionPool] = defaultdict(OrderedDict)
        self.evictable_count = 0
        self.coarse_time = get_monotonic_time()  # Advances once per sweep.
        self.queue_delay = 0.0  # The latest sample.
        self.is_draining = False
        # The remaining descriptors serve connections that are closed after one response.
        self._max_persistent_count = limits.max_connections - limits.max_connections // 16
        self._next_idle_sweep_time = 0.0
        self._schedule_round = schedule_round

    def defer_connection(self, connection: TableEntry) -> None:
        self.deferred_connections.append(connection)
        self._schedule_round()

    def has_request_in_progress(self) -> bool:
        is_transferring = any(
            deadline < math.inf for pool in self.pools.values() for deadline in pool.values()
        )
        return is_transferring or any(each.is_awaiting_handler for each in self.connections.values())

    def can_keep_connection(self) -> bool:
        """Near the limit, a connection is closed after its response.

        Devices return in a cycle, so evicting the least recently used would close each just before its use.
        """
        persistent_count = len(self.connections) - self.evictable_count
        return persistent_count <= self._max_persistent_count and not self.is_draining

    def enter_pool(self, connection: TableEntry, pool_key: int, timeout_seconds: float) -> None:
        """Start the pool's timeout, unless it is running: sending a byte at a time does not extend it."""
        pool = self.pools[pool_key]
        if connection.pool is not pool:
            self.leave_pool(connection)
            if self.evictable_count >= self.limits.max_evictable_connections:
                self.evict_connection()
            connection.pool = pool
            pool[connection] = self.coarse_time + timeout_seconds
            self.evictable_count += 1

    def leave_pool(self, connection: TableEntry) -> None:
        if connection.pool is not None:
            del connection.pool[connection]
            connection.pool = None
            self.evictable_count -= 1

    def evict_connection(self) -> None:
        metrics.CONNECTION_EVENTS.counts["evicted"] += 1
        largest_pool = max(self.pools.values(), key=len)
        next(iter(largest_pool)).close()

    def close_overdue_connections(self) -> None:
        now = self.coarse_time = get_monotonic_time()
        overdue = {each for pool in self.pools.values() for each, deadline in pool.items() if deadline < now}
        if now >= self._next_idle_sweep_time:
            self._next_idle_sweep_time = now + self.limits.idle_timeout_seconds / _IDLE_SWEEPS_PER_TIMEOUT
            threshold = now - self.limits.idle_timeout_seconds
            overdue.update(
                [each for each in self.connections.values() if each.last_response_time < threshold]
            )
        for connection in overdue:
            metrics.CONNECTION_EVENTS.counts["timed_out"] += 1
            connection.close()
