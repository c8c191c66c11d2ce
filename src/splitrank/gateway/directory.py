"""The list of gateways that a sync response carries."""

import math
from collections.abc import Sequence

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import GatewayAddress

MAX_LISTED_GATEWAYS = 4
_BUCKET_COUNT = 4096


def _assign_buckets(nodes: Sequence[NodeAddress]) -> list[NodeAddress]:
    """Return the home node of each bucket: round-robin, until a node has its weight's share."""
    total_weight = sum(node.weight for node in nodes)
    quotas = {node: _BUCKET_COUNT * node.weight / total_weight for node in nodes}
    round_count = math.ceil(max(quotas.values()))
    return [node for index in range(round_count) for node, quota in quotas.items() if index < quota]


def _compute_rank(bucket: int, node: NodeAddress) -> float:
    """Return an exponential variate of rate `node.weight`: the lowest wins in proportion to its weight."""
    uniform = int.from_bytes(compute_digest(f"{bucket}/{node.name}".encode())[:6]) / 2**48
    return -math.log1p(-uniform) / node.weight


class GatewayDirectory:
    """Gives each device a stable order of the live nodes, the same from every gateway.

    Devices are divided among the nodes by weight. Those of a lost node spread over all the others, by
    rendezvous hashing, and no other device moves. A gateway that is not among a device's first
    MAX_LISTED_GATEWAYS appends itself, so that the device keeps its connection until the session ends.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._live_nodes: tuple[NodeAddress, ...] = (config.address,)
        self._home_nodes = _assign_buckets(config.nodes)
        self._lists: dict[int, tuple[GatewayAddress, ...]] = {}
        self._addresses = {node.name: config.get_gateway_address(node) for node in config.nodes}

    def set_live_nodes(self, live_nodes: tuple[NodeAddress, ...]) -> None:
        if live_nodes != self._live_nodes:
            self._live_nodes = live_nodes
            self._lists = {}

    def list_gateways(self, device_id: bytes) -> tuple[GatewayAddress, ...]:
        bucket = (device_id[4] | device_id[5] << 8) % _BUCKET_COUNT  # The first four bytes select the shard.
        gateways = self._lists.get(bucket)
        if gateways is None:
            gateways = self._lists[bucket] = self._order_gateways(bucket)
        return gateways

    def _order_gateways(self, bucket: int) -> tuple[GatewayAddress, ...]:
        if url := self._config.gateway.load_balancer_url:
            return (GatewayAddress(url, url),)
        home_node, own_node = self._home_nodes[bucket], self._config.address
        nodes = sorted(self._live_nodes, key=lambda node: (node != home_node, _compute_rank(bucket, node)))
        listed_nodes = nodes[:MAX_LISTED_GATEWAYS]
        if own_node in nodes[MAX_LISTED_GATEWAYS:]:
            listed_nodes.append(own_node)
        return tuple(self._addresses[node.name] for node in listed_nodes)
