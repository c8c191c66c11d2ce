"""Asking other nodes about the catalog's head while this worker cannot read it. See freshness.py."""

import asyncio
import math
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress

import aiohttp
from msgspec.structs import replace

from splitrank.candidates.replica import CatalogReplica
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time, get_random
from splitrank.errors import SplitRankError
from splitrank.gateway.freshness import FreshnessMonitor
from splitrank.gateway.replica_reads import (
    RelayedReplicas,
    ReplicaRead,
    count_blocking_voters,
    has_own_member,
)
from splitrank.membership.head_reports import (
    LOAD_TIMEOUT_SECONDS,
    NO_READ_SECONDS,
    HeadReport,
    fetch_head_report,
)
from splitrank.membership.probes import create_probe_session
from splitrank.membership.topology import get_topology

_MAX_OBSERVATION_AGE_SECONDS = 0.55  # Above the interval of a worker's reads, and well below its lease.
# In an election, a lease needs the vote of each remaining store node, and their cores are busiest then. So
# store nodes renew earlier until the last read is this old. See journal/seconds-after-a-loss.md.
_ELECTION_SECONDS, _ELECTION_OBSERVATION_AGE_SECONDS = 5.0, 0.25
_MIN_SURVEY_INTERVAL_SECONDS = 0.1
_REPLICA_READ_AGE_SECONDS = 0.45  # A vote needs a read of the node's store member, so those begin earlier.
_REPLICA_READ_SECONDS = 0.15  # Their interval. A member that takes longer counts as silent.
_FAILURE_DELAY_SECONDS = 0.25
_TIMEOUT_SECONDS = 2.0
_MIN_PAUSE_SECONDS = 0.2
_MIN_SLEEP_SECONDS = 0.01
_MAX_GATEWAY_NODE_COUNT = 6


def compute_outage_time(votes: Collection[ReplicaRead], listed_names: Sequence[str]) -> float:
    """Return the latest time by which `votes` cover a member of every majority.

    Members may differ about the voters during a change, so each of their views must be covered.
    So must `listed_names`, the topology's group, because `store resume` removes a minority of it unnoticed.
    """
    times: dict[str, float] = {}
    for vote in sorted(votes, key=lambda vote: vote.start_time):
        times |= dict.fromkeys(vote.member_names, vote.start_time)

    def compute_time(names: Sequence[str]) -> float:
        ordered_times = sorted((times.get(name, -math.inf) for name in names), reverse=True)
        return ordered_times[count_blocking_voters(len(names)) - 1]

    voter_sets = [listed_names, *(each for vote in votes for each in vote.voter_sets)]
    return min(map(compute_time, filter(None, voter_sets)), default=-math.inf)


class WitnessSurvey:
    """Asks the store nodes and a sample of the gateway nodes, with one request in flight for each.

    Any node's read of the head counts. But only the control group's voters show an outage: a vote is a read
    of some members, or a node's own member that gives no answer. A node that is silent or refuses the
    connection may be behind a firewall, and has no vote.
    """

    def __init__(
        self,
        config: NodeConfig,
        replicas: RelayedReplicas | None,
        freshness: FreshnessMonitor,
        catalog: CatalogReplica,
        list_nodes: Callable[[], list[NodeAddress]],
    ) -> None:
        self._replicas = replicas
        self._catalog = catalog
        self._replica_read = ReplicaRead(-math.inf)
        self._config = config
        self._freshness = freshness
        self._list_nodes = list_nodes
        self._store_nodes: Sequence[NodeAddress] = ()
        self._sampled_nodes: list[NodeAddress] = []
        self._gateway_node_count = 0  # Without this one.
        self._votes: dict[str, ReplicaRead] = {}  # By node name.
        self._requests: dict[str, asyncio.Task[None]] = {}
        self._open_ports: dict[str, int] = {}
        self._report_times: dict[str, float] = {}  # By node name.
        self._has_evidence = asyncio.Event()
        self._resume_time = -math.inf

    def create_report(self, *, is_ready: bool) -> HeadReport:
        now, vote, freshness = get_monotonic_time(), self._get_own_vote(), self._freshness
        withdrawal_revision, read_time = self._catalog.last_read or (0, -math.inf)
        is_outage = is_ready and now > freshness.read_time + _MAX_OBSERVATION_AGE_SECONDS
        return HeadReport(
            withdrawal_revision=withdrawal_revision,
            age_seconds=min(now - read_time, NO_READ_SECONDS),
            is_loaded=is_ready and withdrawal_revision <= freshness.revision,
            replica_revision=vote.withdrawal_revision,
            # Release 0.5.0 takes any report with a recent time here for a vote.
            replica_age_seconds=min(now - vote.start_time, NO_READ_SECONDS),
            member_names=vote.member_names,
            voter_sets=vote.voter_sets,
            outage_lease_seconds=max(freshness.expiry_time - now, 0) if is_outage else 0,
            served_revision=freshness.revision,
            served_withdrawal_revision=self._catalog.head.withdrawal_revision if self._catalog.head else 0,
        )

    def list_unreachable_urls(self, device_id: bytes) -> tuple[str, ...]:
        """Return the store nodes that may be current although they do not answer, in the device's order."""
        config, min_time = self._config, get_monotonic_time() - _TIMEOUT_SECONDS
        urls = [
            config.get_gateway_address(node).url
            for node in self._store_nodes
            if node.name != config.name and self._report_times.get(node.name, -math.inf) < min_time
        ]
        if not urls or config.gateway.load_balancer_url:
            return ()
        first_index = device_id[-1] % len(urls)
        return *urls[first_index:], *urls[:first_index]

    def _get_own_vote(self) -> ReplicaRead:
        read = self._replica_read
        start_time = self._freshness.limit_failure_time(read.start_time) if read.member_names else -math.inf
        return replace(read, start_time=start_time)

    async def run(self) -> None:
        async with create_probe_session() as session, asyncio.TaskGroup() as group:
            group.create_task(self._follow_replicas(group))
            group.create_task(self._fetch_withdrawals())
            while True:
                await self._wait_for_next_check()
                if self._freshness.revision and self._get_delay_seconds() <= 0:
                    self._select_witnesses()
                    # After a pause of this process, a late read says nothing about the store.
                    if get_monotonic_time() > self._resume_time + _MAX_OBSERVATION_AGE_SECONDS:
                        self._record_vote(self._config.name, self._get_own_vote())
                    for node in (*self._store_nodes, *self._sampled_nodes):
                        request = self._requests.get(node.name)
                        if node.name != self._config.name and (request is None or request.done()):
                            self._requests[node.name] = group.create_task(self._ask_node(session, node))

    async def _follow_replicas(self, group: asyncio.TaskGroup) -> None:
        """A member that gives no answer commits nothing, so it prevents no vote. A paused follower does."""
        request: asyncio.Task[ReplicaRead | None] | None = None
        first_time = get_monotonic_time()
        while not self._config.is_gateway_node:
            start_time, last_read = get_monotonic_time(), self._catalog.last_read
            due_time = (last_read.start_time if last_read else first_time) + _REPLICA_READ_AGE_SECONDS
            if due_time <= start_time:
                due_time, request = (
                    start_time + _REPLICA_READ_SECONDS,
                    request or group.create_task(self._read_replicas()),
                )
                read = None
                if (await asyncio.wait([request], timeout=_REPLICA_READ_SECONDS))[0]:
                    read, request = request.result(), None
                if read and read.member_names:
                    self._freshness.record_follower_reply(read.start_time)
                    self._replica_read = read
                elif has_own_member(self._config):
                    self._replica_read = replace(
                        self._replica_read, start_time=start_time, member_names=(self._config.name,)
                    )
                self._record_replica_revision(self._replica_read.withdrawal_revision)
            else:
                self._replica_read = ReplicaRead(-math.inf)
            await asyncio.sleep(max(due_time - get_monotonic_time(), _MIN_SLEEP_SECONDS))

    async def _read_replicas(self) -> ReplicaRead | None:
        with suppress(SplitRankError):
            return await self._replicas.read_replicas() if self._replicas else None
        return None

    def _record_replica_revision(self, withdrawal_revision: int) -> None:
        self._freshness.record_replica_read(withdrawal_revision)
        if self._freshness.revision and self._freshness.missing_revision:
            self._has_evidence.set()

    async def _fetch_withdrawals(self) -> None:
        """Otherwise a withdrawal just before an election would stop the feed until its end."""
        while self._replicas and await self._has_evidence.wait():
            if (revision := self._freshness.missing_revision) > self._catalog.revision:
                with suppress(SplitRankError):
                    await self._catalog.fetch_withdrawal(revision, self._replicas.find_replica_value)
            self._has_evidence.clear()
            await asyncio.sleep(_MIN_SURVEY_INTERVAL_SECONDS)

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

    def _record_vote(self, node_name: str, vote: ReplicaRead) -> None:
        min_time, groups = get_monotonic_time() - LOAD_TIMEOUT_SECONDS, get_topology(self._config).groups
        self._votes[node_name] = vote
        self._votes = {name: each for name, each in self._votes.items() if each.start_time > min_time}
        listed_names = groups[0] if groups else (self._config.name,) * has_own_member(self._config)
        self._freshness.record_outage(
            compute_outage_time(self._votes.values(), listed_names),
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
        start_time = get_monotonic_time()
        if (report := await fetch_head_report(session, self._config, node, port)) is None:
            return
        self._open_ports.setdefault(node.name, port)
        self._report_times[node.name] = get_monotonic_time()
        read_time = start_time - max(report.age_seconds, 0)
        self._freshness.record_peer_read(report.withdrawal_revision, read_time, is_loaded=report.is_loaded)
        self._record_replica_revision(report.replica_revision)
        member_names = report.member_names
        if member_names is None:  # Release 0.5.0 reads one member, which is its own if it has one.
            groups = get_topology(self._config).groups
            is_vote = groups and node.name in groups[0] and report.age_seconds > _MAX_OBSERVATION_AGE_SECONDS
            member_names = (node.name,) if is_vote else ()
        if member_names:
            vote_time = start_time - max(report.replica_age_seconds, 0)
            self._record_vote(node.name, ReplicaRead(vote_time, 0, member_names, report.voter_sets))
