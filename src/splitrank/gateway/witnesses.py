"""Asking other nodes about the catalog's head while this worker cannot read it."""

import asyncio
import math
from collections.abc import Callable, Sequence
from contextlib import suppress

import aiohttp
import msgspec

from splitrank.candidates.replica import HeadRead
from splitrank.catalog.head import HEAD_KEY, decode_head
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time, get_random
from splitrank.errors import SplitRankError
from splitrank.gateway.freshness import FreshnessMonitor
from splitrank.membership.probes import create_probe_session
from splitrank.membership.topology import get_topology
from splitrank.store.interface import Store

HEAD_REPORT_PATH = "/v2/nodes/head"

_MAX_OBSERVATION_AGE_SECONDS = 0.55  # Above the interval of a worker's reads, and well below its lease.
# In an election, a lease needs the vote of each remaining store node, and their cores are busiest then. So
# store nodes renew earlier until the last read is this old. See journal/seconds-after-a-loss.md.
_ELECTION_SECONDS, _ELECTION_OBSERVATION_AGE_SECONDS = 5.0, 0.25
_MIN_SURVEY_INTERVAL_SECONDS = 0.1
_REPLICA_READ_AGE_SECONDS = 0.45  # A vote needs a read of the node's store member, so those begin earlier.
_REPLICA_READ_SECONDS = 0.15  # Their interval and their timeout.
_FAILURE_DELAY_SECONDS = 0.25
_TIMEOUT_SECONDS = 2.0
_MIN_PAUSE_SECONDS = 0.2
_MIN_SLEEP_SECONDS = 0.01
_MAX_GATEWAY_NODE_COUNT = 6
_MAX_REPORT_BYTES = 1024


class HeadReport(msgspec.Struct, frozen=True):
    """A worker's last read of the head. It never repeats another node's."""

    withdrawal_revision: int
    age_seconds: float  # Since the read began.
    is_loaded: bool
    # The last read of its node's store member, which it repeats while the first read is old.
    replica_revision: int = 0
    replica_age_seconds: float = 0.0


def compute_majority_time(votes: Sequence[tuple[float, float]]) -> float:
    """Return the latest time that votes with over half of the weight reach. Each is a time and a weight."""
    remaining_weight = sum(weight for _, weight in votes) / 2
    for time, weight in sorted(votes, reverse=True):
        if (remaining_weight := remaining_weight - weight) < 0:
            return time
    return -math.inf


class WitnessSurvey:
    """Asks the store nodes and a sample of the gateway nodes, with one request in flight for each.

    A node votes for an outage if its own read is late, or if its gateway is not running. One that sends no
    report does not vote. Reads can be late although the store commits, so a vote dates from the node's last
    read of its own store member: some member of every majority has each committed withdrawal.
    """

    def __init__(
        self,
        config: NodeConfig,
        store: Store,
        freshness: FreshnessMonitor,
        get_last_read: Callable[[], HeadRead | None],
        list_nodes: Callable[[], list[NodeAddress]],
    ) -> None:
        self._store = store
        self._get_last_read = get_last_read
        self._replica_read = HeadRead(0, get_monotonic_time())
        self._survey_times = -math.inf, -math.inf  # The starts of the last two surveys.
        self._config = config
        self._freshness = freshness
        self._list_nodes = list_nodes
        self._store_nodes: Sequence[NodeAddress] = ()
        self._sampled_nodes: list[NodeAddress] = []
        self._gateway_node_count = 0  # Without this one.
        self._vote_times: dict[str, float] = {}
        self._requests: dict[str, asyncio.Task[None]] = {}
        self._open_ports: dict[str, int] = {}
        self._resume_time = -math.inf

    def create_report(self, *, is_ready: bool) -> HeadReport | None:
        if (read := self._get_last_read()) is None:
            return None
        now, is_loaded = (
            get_monotonic_time(),
            is_ready and read.withdrawal_revision <= self._freshness.revision,
        )
        replica_revision, vote_age_seconds = (
            self._replica_read.withdrawal_revision,
            now - self._get_vote_time(),
        )
        return HeadReport(
            read.withdrawal_revision, now - read.start_time, is_loaded, replica_revision, vote_age_seconds
        )

    def _get_vote_time(self) -> float:
        return self._freshness.limit_failure_time(self._replica_read.start_time)

    async def run(self) -> None:
        async with create_probe_session() as session, asyncio.TaskGroup() as group:
            group.create_task(self._follow_replica())
            while True:
                await self._wait_for_next_check()
                if self._freshness.revision and self._get_delay_seconds() <= 0:
                    self._select_witnesses()
                    self._survey_times = self._survey_times[1], get_monotonic_time()
                    # After a pause of this process, a late read says nothing about the store.
                    if get_monotonic_time() > self._resume_time + _MAX_OBSERVATION_AGE_SECONDS:
                        self._record_vote(self._config.name, self._get_vote_time())
                    for node in (*self._store_nodes, *self._sampled_nodes):
                        request = self._requests.get(node.name)
                        if node.name != self._config.name and (request is None or request.done()):
                            self._requests[node.name] = group.create_task(self._ask_node(session, node))

    async def _follow_replica(self) -> None:
        """A member that gives no answer commits nothing, so it prevents no vote. A paused follower does."""
        while True:
            start_time, read = get_monotonic_time(), self._get_last_read()
            due_time = (read.start_time if read else start_time) + _REPLICA_READ_AGE_SECONDS
            if due_time <= start_time:
                revision, due_time = 0, start_time + _REPLICA_READ_SECONDS
                with suppress(SplitRankError, TimeoutError):
                    async with asyncio.timeout(_REPLICA_READ_SECONDS):
                        has_member = not self._config.is_gateway_node
                        if has_member and (value := await self._store.get_local_value(HEAD_KEY)):
                            revision = decode_head(value).withdrawal_revision
                            self._freshness.record_follower_reply(start_time)
                self._replica_read = HeadRead(revision, start_time)
                self._freshness.record_replica_read(revision)
            await asyncio.sleep(max(due_time - get_monotonic_time(), _MIN_SLEEP_SECONDS))

    async def _wait_for_next_check(self) -> None:
        delay_seconds = min(max(self._get_delay_seconds(), _MIN_SURVEY_INTERVAL_SECONDS), _TIMEOUT_SECONDS)
        due_time = get_monotonic_time() + delay_seconds
        await asyncio.sleep(delay_seconds)
        # An overloaded worker is always late, and must still vote.
        if get_monotonic_time() > max(due_time + _MIN_PAUSE_SECONDS, self._resume_time + _TIMEOUT_SECONDS):
            self._resume_time = get_monotonic_time()

    def _get_delay_seconds(self) -> float:
        now, max_age_seconds = get_monotonic_time(), _MAX_OBSERVATION_AGE_SECONDS
        may_be_election = max_age_seconds < now - self._freshness.read_time < _ELECTION_SECONDS
        if may_be_election and not self._config.is_gateway_node:
            max_age_seconds = _ELECTION_OBSERVATION_AGE_SECONDS
        return self._freshness.observation_time + max_age_seconds - now

    def _select_witnesses(self) -> None:
        self._store_nodes = get_topology(self._config).active_nodes
        excluded_names = {self._config.name, *(node.name for node in self._store_nodes)}
        nodes = {node.name: node for node in self._list_nodes() if node.name not in excluded_names}
        if len(nodes) != self._gateway_node_count or any(
            nodes.get(node.name) is None for node in self._sampled_nodes
        ):
            self._gateway_node_count, count = len(nodes), min(len(nodes), _MAX_GATEWAY_NODE_COUNT)
            self._sampled_nodes = get_random().sample(list(nodes.values()), count)

    def _record_vote(self, node_name: str, vote_time: float) -> None:
        """Most store nodes know that the store is down. Most of all nodes are too many to do without."""
        times = self._vote_times
        times[node_name] = vote_time
        store_votes = [(times.get(node.name, -math.inf), 1.0) for node in self._store_nodes]
        other_votes = [
            (times.get(node.name, -math.inf), self._gateway_node_count / len(self._sampled_nodes))
            for node in self._sampled_nodes
        ]
        if all(node.name != self._config.name for node in self._store_nodes):
            other_votes.append((times.get(self._config.name, -math.inf), 1.0))
        # Gateway nodes have no member, so the store nodes first get one survey's time to contradict them.
        majority_time = min(compute_majority_time(store_votes + other_votes), self._survey_times[0])
        self._freshness.record_outage(
            max(compute_majority_time(store_votes), majority_time),
            has_witness=len(self._store_nodes) > 1 or node_name != self._config.name,
        )

    async def _ask_node(self, session: aiohttp.ClientSession, node: NodeAddress) -> None:
        """An overload delays `gateway_port`, and a firewall may close `health_port`, so both are tried."""
        open_port = self._open_ports.pop(node.name, None)
        ports = (open_port,) if open_port else (node.health_port, node.gateway_port)
        async with asyncio.TaskGroup() as group:
            requests = [group.create_task(self._ask_port(session, node, port)) for port in ports]
            for request in requests:
                request.add_done_callback(
                    lambda _: node.name in self._open_ports and [each.cancel() for each in requests]
                )
        if node.name not in self._open_ports:
            await asyncio.sleep(_FAILURE_DELAY_SECONDS)

    async def _ask_port(self, session: aiohttp.ClientSession, node: NodeAddress, port: int) -> None:
        url = f"{self._config.gateway_scheme}://{node.host}:{port}{HEAD_REPORT_PATH}"
        start_time = get_monotonic_time()
        try:
            async with session.get(url, allow_redirects=False) as response:
                if not response.ok:
                    return  # Release 0.4.0 answers status 404, whether or not it reads the store.
                content = await response.content.read(_MAX_REPORT_BYTES)
                report = msgspec.json.decode(content, type=HeadReport | None)
        except aiohttp.ClientConnectorError as error:
            if port == node.gateway_port and isinstance(error.os_error, ConnectionRefusedError):
                self._record_vote(node.name, start_time)
            return
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return
        self._open_ports.setdefault(node.name, port)
        if report is None:
            self._record_vote(node.name, start_time)
            return
        read_time = start_time - max(report.age_seconds, 0)
        self._freshness.record_peer_read(report.withdrawal_revision, read_time, is_loaded=report.is_loaded)
        self._freshness.record_replica_read(report.replica_revision)
        if report.age_seconds > _MAX_OBSERVATION_AGE_SECONDS:
            self._record_vote(node.name, start_time - max(report.replica_age_seconds, 0))
