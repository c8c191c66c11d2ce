"""The list of gateways that a sync response carries."""

import hashlib
import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.protocol.messages import GatewayAddress

MAX_LISTED_GATEWAYS = 4
_BUCKET_COUNT = 4096


def _assign_buckets(nodes: Sequence[NodeAddress]) -> list[int]:
    """Return the index of each bucket's home node: round-robin, until a node has its weight's share."""
    total_weight = sum(node.weight for node in nodes)
    quotas = [_BUCKET_COUNT * node.weight / total_weight for node in nodes]
    rounds = range(math.ceil(max(quotas)))
    return [index for count in rounds for index, quota in enumerate(quotas) if count < quota][:_BUCKET_COUNT]


def _rank_nodes(nodes: Sequence[NodeAddress]) -> NDArray[np.uint16]:
    """Return each bucket's node indexes in order of preference, starting with its home node.

    The others are sorted by exponential variates, of which the lowest wins in proportion to `weight`.
    """
    streams = b"".join(hashlib.shake_128(node.name.encode()).digest(4 * _BUCKET_COUNT) for node in nodes)
    uniforms = np.frombuffer(streams, "<u4").reshape(len(nodes), _BUCKET_COUNT).T / 2**32
    variates = -np.log1p(-uniforms) / [node.weight for node in nodes]
    variates[np.arange(_BUCKET_COUNT), _assign_buckets(nodes)] = -1
    return np.argsort(variates, kind="stable").astype(np.uint16)


class GatewayDirectory:
    """Gives each device a stable order of the live nodes, the same from every gateway.

    Devices are divided among the nodes by weight. Those of a lost node spread over all the others, by
    rendezvous hashing, and no other device moves. A gateway that is not among a device's first
    MAX_LISTED_GATEWAYS appends itself, so that the device keeps its connection until the session ends.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._addresses = config.list_gateway_addresses()
        self._own_index = config.nodes.index(config.address)
        self._rankings = _rank_nodes(config.nodes)
        self._live_nodes: tuple[NodeAddress, ...] = (config.address,)
        self._live_indexes = {self._own_index}
        self._lists: dict[int, tuple[GatewayAddress, ...]] = {}

    def set_live_nodes(self, live_nodes: tuple[NodeAddress, ...]) -> None:
        if live_nodes != self._live_nodes:
            self._live_nodes = live_nodes
            self._live_indexes = set(map(self._config.nodes.index, live_nodes))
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
        indexes = [index for index in self._rankings[bucket].tolist() if index in self._live_indexes]
        listed_indexes = indexes[:MAX_LISTED_GATEWAYS]
        if self._own_index in indexes[MAX_LISTED_GATEWAYS:]:
            listed_indexes.append(self._own_index)
        return tuple(self._addresses[index] for index in listed_indexes)
