"""A gateway's choice of aggregator for one shard. Gateways need not agree: a wrong choice only costs time.

Each shard has two warm aggregators on consecutive nodes. Two that append at once slow each other down, so a
gateway stays with one that is busy, or late while its node sends heartbeats. It moves to the other after a
timeout or two missed heartbeats, or if the machine of a late one answers no TCP handshake; after repeated
errors or a stall of the disk, only once the other reports that it is ready. If neither is reachable, the next
node loads the shard on demand. The gateway returns to the preferred aggregator once a probe finds it ready.
See journal/upload-overload.md.
"""

import asyncio
import logging
import math

from splitrank.aggregation.transport import (
    CONNECTION_ERRORS,
    REPLY_DEADLINE_SECONDS,
    WARM_AGGREGATOR_COUNT,
    AggregatorConnector,
    AppendReply,
    AppendRequest,
    Channel,
    describe_failure,
    list_aggregators,
)
from splitrank.aggregation.uploads import UploadTable
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.membership.heartbeats import HEARTBEAT_INTERVAL_SECONDS, MembershipFollower
from splitrank.runtime.events import discard_future

logger = logging.getLogger(__name__)

MAX_LIVE_SILENCE_SECONDS = 5.0  # After this, the aggregator of a live node is hung or cut off.
_SILENCE_TIMEOUT_SECONDS = REPLY_DEADLINE_SECONDS + 0.5  # If its node's heartbeat is late too.
_HEARTBEAT_CHECK_INTERVAL_SECONDS = 0.1
_MIN_LATE_SECONDS = 0.4  # A reply is late after this, and the check of its machine takes as long again.
_HANDSHAKE_COUNT = 3
_PROBE_INTERVAL_SECONDS = 3.0
_MIN_COLD_FAILOVER_SECONDS = 20.0  # Of consecutive timeouts on a live node.
_MIN_FAILOVER_ERROR_COUNT = 2  # A slow store causes single errors.


async def _open_and_close_connection(address: tuple[str, int]) -> None:
    transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, *address)
    transport.close()


async def _is_machine_silent(address: tuple[str, int], timeout_seconds: float) -> bool:
    """A kernel answers a handshake however busy the aggregator is, and unlike a heartbeat needs no leader.

    There are several attempts, because one may be lost, or time out during a stall of this process.
    """
    attempts = []
    try:
        for _ in range(_HANDSHAKE_COUNT):
            attempts.append(asyncio.create_task(_open_and_close_connection(address)))
            finished_attempts, _ = await asyncio.wait(
                attempts, timeout=timeout_seconds / _HANDSHAKE_COUNT, return_when=asyncio.FIRST_COMPLETED
            )
            if finished_attempts:
                return False
        return True
    finally:
        for attempt in attempts:
            discard_future(attempt)


class _Connection:
    def __init__(
        self, node: NodeAddress, connector: AggregatorConnector, membership: MembershipFollower
    ) -> None:
        self.node = node
        self.is_reachable = True
        self.checked_at = -math.inf  # When `is_reachable` was last set, on the monotonic clock.
        self.silent_since: float | None = None  # The first of the latest consecutive timeouts.
        self._membership = membership
        self._loop = asyncio.get_running_loop()
        self._channel = Channel(lambda: connector.open_streams(node))
        self._late_seconds = _MIN_LATE_SECONDS  # It follows the last reply, so that a slow link is no loss.

    async def exchange_messages(self, request: AppendRequest) -> AppendReply:
        start_time = get_monotonic_time()
        is_checked = 2 * self._late_seconds < _SILENCE_TIMEOUT_SECONDS
        address = self._channel.get_peer_address() if is_checked else None
        monitor: asyncio.Task[None] | None = None

        async def expire_once_lost() -> None:
            if not (address and await _is_machine_silent(address, self._late_seconds)):
                await asyncio.sleep(start_time + _SILENCE_TIMEOUT_SECONDS - get_monotonic_time())
                while not self._membership.is_suspected(self.node.name):
                    await asyncio.sleep(_HEARTBEAT_CHECK_INTERVAL_SECONDS)
            if not timeout.expired():
                timeout.reschedule(0)

        def start_monitor() -> None:
            nonlocal monitor
            monitor = self._loop.create_task(expire_once_lost())

        timer = self._loop.call_later(
            self._late_seconds if address else _SILENCE_TIMEOUT_SECONDS, start_monitor
        )
        try:
            async with asyncio.timeout(MAX_LIVE_SILENCE_SECONDS) as timeout:
                reply = await self._channel.exchange_messages(request)
        except CONNECTION_ERRORS as error:
            self.set_reachable(False, is_timeout=isinstance(error, TimeoutError))
            return describe_failure(error)
        finally:
            timer.cancel()
            if monitor:
                monitor.cancel()
        self._late_seconds = max(2 * (get_monotonic_time() - start_time), _MIN_LATE_SECONDS)
        self.set_reachable(True)
        return reply

    def set_reachable(self, is_reachable: bool, *, is_timeout: bool = False) -> None:
        self.is_reachable, self.checked_at = is_reachable, get_monotonic_time()
        self.silent_since = (self.silent_since or self.checked_at) if is_timeout else None

    def close(self) -> None:
        self._channel.close()


class ShardRoute:
    def __init__(
        self, config: NodeConfig, shard: int, connector: AggregatorConnector, membership: MembershipFollower
    ) -> None:
        self.shard = shard
        self._membership = membership
        self._shard_count = config.aggregation.shard_count
        self._connector = connector
        self._config = config
        self._nodes = list_aggregators(config, shard)
        self._connections = [_Connection(node, connector, membership) for node in self._nodes]
        self._current = self._connections[0]
        self._failover_task: asyncio.Task[None] | None = None
        self._failback_task: asyncio.Task[None] | None = None
        self._is_failing = False
        self._error_count = 0  # Since the last verdict, without busy replies.

    async def send_uploads(self, uploads: UploadTable) -> AppendReply:
        """Make one attempt. After a failure, the next one may go to another aggregator."""
        if (nodes := list_aggregators(self._config, self.shard)) != self._nodes:
            self._adopt_nodes(nodes)
        # Otherwise each route would wait for the silence timeout at its own next batch.
        # An answer just before the loss was noticed shows that only the node's heartbeats are late.
        name = self._current.node.name
        is_lost = self._membership.get_loss_time(name) > self._current.checked_at + HEARTBEAT_INTERVAL_SECONDS
        if is_lost and self._membership.is_suspected(name):
            self._current.close()
            self._current.set_reachable(False)
            self._start_failover(self._current)
        connection = self._current
        reply = await connection.exchange_messages(AppendRequest(self.shard, self._shard_count, uploads))
        if reply.error:
            if not self._is_failing:
                logger.warning("shard %d failed on %s: %s", self.shard, connection.node.name, reply.error)
            self._error_count += not reply.is_busy
            has_lasting_error = not reply.is_busy and self._error_count >= _MIN_FAILOVER_ERROR_COUNT
            if connection is self._current and (has_lasting_error or not connection.is_reachable):
                self._start_failover(connection)
        else:
            self._error_count = 0
            is_probing = self._failover_task is not None and not self._failover_task.done()
            if UploadStatus.UNREADABLE in reply.verdicts and not is_probing:
                self._failover_task = asyncio.create_task(self._leave_stalled_disk(connection))
        self._is_failing = bool(reply.error)
        return reply

    def _adopt_nodes(self, nodes: list[NodeAddress]) -> None:
        """Stay with the current aggregator, even of a removed node, until a preferred one is ready."""
        for task in filter(None, (self._failover_task, self._failback_task)):
            task.cancel()
        previous = {connection.node: connection for connection in self._connections}
        self._nodes = nodes
        self._connections = [
            previous.pop(node, _Connection(node, self._connector, self._membership))
            for node in dict.fromkeys([*nodes, self._current.node])
        ]
        for connection in previous.values():
            connection.close()
        self._failback_task = asyncio.create_task(self._probe_preferred_nodes())

    def _is_candidate(self, connection: _Connection) -> bool:
        """Under overload every aggregator times out. If gateways then moved on, every node would load the
        shard, and their appends would conflict until none succeeds. See journal/scaling.md.
        """
        return connection.is_reachable or (
            connection.silent_since is not None
            and get_monotonic_time() - connection.silent_since < _MIN_COLD_FAILOVER_SECONDS
            and self._membership.is_alive(connection.node.name)
        )

    def _list_standbys(self, failed: _Connection) -> list[_Connection]:
        """Use only the first two candidates, so that a store outage loads the shard on no others."""
        candidates = list(filter(self._is_candidate, self._connections))
        return [connection for connection in candidates[:WARM_AGGREGATOR_COUNT] if connection is not failed]

    def _start_failback(self) -> None:
        if self._failback_task is None or self._failback_task.done():
            self._failback_task = asyncio.create_task(self._probe_preferred_nodes())

    async def _leave_stalled_disk(self, connection: _Connection) -> None:
        """A lost file or an overload also makes uploads unreadable, but neither fails this probe."""
        if not (reply := await self._send_probe(connection)).error or reply.is_busy:
            return
        for standby in self._list_standbys(connection)[:1]:
            if await self._probe_node(standby) and self._current is connection:
                self._current = standby
        self._start_failback()

    def _start_failover(self, failed: _Connection) -> None:
        """An aggregator that answers with an error is left only for one that is ready.

        The error may be an election, caused by the loss of the next node. See journal/machine-loss.md.
        """
        others = self._list_standbys(failed)
        if not failed.is_reachable:
            next_index = (self._connections.index(failed) + 1) % len(self._connections)
            self._current = others[0] if others else self._connections[next_index]
        elif others and (self._failover_task is None or self._failover_task.done()):
            self._failover_task = asyncio.create_task(self._switch_if_ready(failed, others[0]))
        self._start_failback()

    async def _send_probe(self, connection: _Connection) -> AppendReply:
        """It does not occupy `connection`."""
        probe = _Connection(connection.node, self._connector, self._membership)
        try:
            reply = await probe.exchange_messages(
                AppendRequest(self.shard, self._shard_count, UploadTable(b"", []))
            )
        finally:
            probe.close()
        connection.set_reachable(probe.is_reachable, is_timeout=probe.silent_since is not None)
        return reply

    async def _probe_node(self, connection: _Connection) -> bool:
        """Return whether the aggregator is ready."""
        return not (await self._send_probe(connection)).error

    async def _switch_if_ready(self, failed: _Connection, candidate: _Connection) -> None:
        if await self._probe_node(candidate) and self._current is failed and self._is_failing:
            self._current = candidate

    async def _probe_preferred_nodes(self) -> None:
        """Return to a more preferred aggregator once it is ready, so that gateways converge on one."""
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            current_index = self._connections.index(self._current)
            candidates = [
                connection
                for index, connection in enumerate(self._connections)
                if index < current_index or (index < WARM_AGGREGATOR_COUNT and not connection.is_reachable)
            ]
            if not candidates:
                return
            for connection in candidates:
                if await self._probe_node(connection) and self._connections.index(connection) < current_index:
                    self._current = connection
                    break

    async def close(self) -> None:
        for task in filter(None, (self._failover_task, self._failback_task)):
            task.cancel()
            await asyncio.wait([task])
        for connection in self._connections:
            connection.close()


def create_routes(config: NodeConfig, membership: MembershipFollower) -> list[ShardRoute]:
    connector = AggregatorConnector(config)
    return [
        ShardRoute(config, shard, connector, membership) for shard in range(config.aggregation.shard_count)
    ]
