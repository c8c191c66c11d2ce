"""Moves a group's leadership away from a disk that stalls, or a slow link. See journal/slow-disk-leader.md.

etcd elects another leader only if a stall outlasts the election timeout. Shorter ones delay every commit.
"""

import asyncio
import contextlib
import logging
import os
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from aiohttp import web

from splitrank.cluster.etcd.decision_table import GroupMember
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.slow_links import fetch_round_trips, select_closer_leader
from splitrank.cluster.peers import PeerClient
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.membership.topology import get_topology

SLOW_COMMIT_SECONDS = 0.25
STALL_PATH = "/v1/disk-stalls"
_WINDOW_SECONDS = 1.2  # Below PEER_TIMEOUT_SECONDS.
_SAMPLE_INTERVAL_SECONDS = 0.05
_MIN_STALL_SECONDS = 0.1
_MIN_LEADER_STALL_FRACTION = 0.5
_MAX_TARGET_STALL_FRACTION = 0.15

logger = logging.getLogger(__name__)


def _time_synchronized_write(directory: Path) -> float:
    """A disk that fails is as unfit for a leader as one that stalls."""
    start_time = get_monotonic_time()
    with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        file.write(b"\0")
        os.fsync(file.fileno())
        return get_monotonic_time() - start_time
    return _WINDOW_SECONDS


class StallMeter:
    """Measures only on request, so a healthy cluster pays nothing."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._write: asyncio.Future[float] | None = None  # Shared, so that a hung disk blocks one thread.

    async def measure_stall_fraction(self) -> float:
        """Return the share of the next _WINDOW_SECONDS that goes to writes of over _MIN_STALL_SECONDS."""
        deadline, stalled_seconds = get_monotonic_time() + _WINDOW_SECONDS, 0.0
        while (remaining_seconds := deadline - get_monotonic_time()) > 0:
            if (write := self._write) is None or write.done():
                write = asyncio.ensure_future(asyncio.to_thread(_time_synchronized_write, self._directory))
                self._write = write
            await asyncio.wait([write], timeout=remaining_seconds)
            if (seconds := write.result() if write.done() else remaining_seconds) > _MIN_STALL_SECONDS:
                stalled_seconds += seconds
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
        return min(stalled_seconds / _WINDOW_SECONDS, 1.0)


def create_stall_route(config: NodeConfig) -> web.RouteDef:
    meter = StallMeter(config.data_directory / "store")

    async def handle_request(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(await meter.measure_stall_fraction()))

    return web.get(STALL_PATH, handle_request)


def select_next_leader(leader_name: str, stall_fractions: Mapping[str, float]) -> str | None:
    """Return None unless the leader's disk is clearly worse than another. Disks may share a slow device."""
    if stall_fractions.get(leader_name, 0.0) < _MIN_LEADER_STALL_FRACTION:
        return None
    name = min(stall_fractions, key=stall_fractions.__getitem__)
    return name if stall_fractions[name] <= _MAX_TARGET_STALL_FRACTION else None


async def move_slow_leader(
    config: NodeConfig, group: EtcdGroup, client: PeerClient, members: Sequence[GroupMember]
) -> None:
    """Call this on the leader, after a commit that took over SLOW_COMMIT_SECONDS."""
    member_ids = {member.name: member.member_id for member in members if member.is_voter}
    stall_fractions: dict[str, float] = {}

    async def fetch_stall_fraction(node: NodeAddress) -> None:
        if body := await client.send_request(node, STALL_PATH):  # Release 0.4.0 lacks the path.
            stall_fractions[node.name] = msgspec.json.decode(body, type=float)

    names = member_ids.keys() - group.stopping_names
    nodes = [node for node in get_topology(config).active_nodes if node.name in names]
    round_trips = await fetch_round_trips(client, nodes)  # First, because a timeout closes the connection.
    await asyncio.gather(*map(fetch_stall_fraction, nodes))
    if name := select_next_leader(config.name, stall_fractions):
        logger.warning("store group %d: this disk stalls, so %s takes the leadership", group.index, name)
        await group.move_leader(member_ids[name])
        return
    # A silent node may only be too far away to answer after the window.
    round_trips = {
        name: seconds
        for name, seconds in round_trips.items()
        if name == config.name or stall_fractions.get(name, 0.0) <= _MAX_TARGET_STALL_FRACTION
    }
    if name := select_closer_leader(config.name, member_ids, round_trips):
        logger.warning("store group %d: this link is slow, so %s takes the leadership", group.index, name)
        await group.move_leader(member_ids[name])
