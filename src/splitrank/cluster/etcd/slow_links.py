"""Measures how far each voter is from a quorum. See journal/bug-slow-link-stops-writes.md."""

import asyncio
import contextlib
from collections.abc import Collection, Mapping

import msgspec
from aiohttp import web

from splitrank.cluster.children import get_slow_link_path
from splitrank.cluster.etcd.decision_table import get_quorum_size
from splitrank.cluster.peers import PeerClient
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.membership.topology import get_topology
from splitrank.runtime.progress import record_progress

_ROUND_TRIP_PATH = "/v1/round-trips"
_WINDOW_SECONDS = 0.5  # With the request's own round trip, below PEER_TIMEOUT_SECONDS.
_SAMPLE_COUNT = 3
_MIN_SLOW_SECONDS = 0.15
_MAX_TARGET_RATIO = 1 / 3

RoundTrips = dict[str, float]  # Seconds, by the other node's name.


async def _measure_round_trip(node: NodeAddress) -> float:
    """Return at most _WINDOW_SECONDS. The peer's kernel answers a TCP handshake, however busy the peer is."""
    shortest_seconds = _WINDOW_SECONDS
    with contextlib.suppress(OSError):
        async with asyncio.timeout(_WINDOW_SECONDS):
            for _ in range(_SAMPLE_COUNT):
                start_time = get_monotonic_time()
                _, writer = await asyncio.open_connection(node.host, node.store_report_port)
                shortest_seconds = min(shortest_seconds, get_monotonic_time() - start_time)
                writer.close()
    return shortest_seconds


async def _measure_round_trips(config: NodeConfig) -> RoundTrips:
    nodes = {node.name: node for node in get_topology(config).nodes if node.name != config.name}
    return dict(zip(nodes, await asyncio.gather(*map(_measure_round_trip, nodes.values())), strict=True))


def _get_quorum_seconds(name: str, voter_names: Collection[str], round_trips: RoundTrips) -> float:
    others = (round_trips.get(each, _WINDOW_SECONDS) for each in voter_names if each != name)
    return sorted([0.0, *others])[get_quorum_size(len(voter_names)) - 1]


async def record_slow_link(config: NodeConfig, voter_names: Collection[str]) -> None:
    """Tell this node's aggregator if the node is far from a quorum of `voter_names`."""
    if _get_quorum_seconds(config.name, voter_names, await _measure_round_trips(config)) >= _MIN_SLOW_SECONDS:
        record_progress(get_slow_link_path(config))


def create_round_trip_route(config: NodeConfig) -> web.RouteDef:
    async def handle_request(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(await _measure_round_trips(config)))

    return web.get(_ROUND_TRIP_PATH, handle_request)


async def fetch_round_trips(client: PeerClient, nodes: Collection[NodeAddress]) -> dict[str, RoundTrips]:
    """Omit the nodes that are silent, or whose release lacks the path."""
    bodies = await asyncio.gather(*(client.send_request(node, _ROUND_TRIP_PATH) for node in nodes))
    return {
        node.name: msgspec.json.decode(body, type=RoundTrips)
        for node, body in zip(nodes, bodies, strict=True)
        if body
    }


def select_closer_leader(
    leader_name: str, voter_names: Collection[str], round_trips: Mapping[str, RoundTrips]
) -> str | None:
    """`round_trips` has the leader and the candidates. Return None unless one would commit much sooner."""

    def get_quorum_seconds(name: str) -> float:
        return _get_quorum_seconds(name, voter_names, round_trips[name])

    if (
        leader_name not in round_trips
        or (leader_seconds := get_quorum_seconds(leader_name)) < _MIN_SLOW_SECONDS
    ):
        return None
    name = min(round_trips, key=get_quorum_seconds)
    return name if get_quorum_seconds(name) <= _MAX_TARGET_RATIO * leader_seconds else None
