"""The list of gateways that a sync response carries."""

import hashlib
import struct

import numpy as np
from numpy.typing import NDArray

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.protocol.messages import GatewayAddress

MAX_LISTED_GATEWAYS = 4
_BUCKET_COUNT = 16384


def _draw_variates(node_name: str) -> NDArray[np.float32]:
    """Return an exponential variate for each bucket. Every node has the same values, in another order."""
    keys = np.frombuffer(hashlib.shake_128(node_name.encode()).digest(8 * _BUCKET_COUNT), "<u8")
    variates: NDArray[np.float32] = -np.log1p(-(np.argsort(keys) + keys / 2**64) / _BUCKET_COUNT).astype(
        np.float32
    )
    return variates


def _rank_nodes(scores: NDArray[np.float32]) -> NDArray[np.uint16]:
    """Return the indexes of the lowest `scores` of each bucket. With too few nodes, index 0 fills the row."""
    rankings = np.empty((_BUCKET_COUNT, MAX_LISTED_GATEWAYS), np.uint16)
    for rank in range(MAX_LISTED_GATEWAYS):
        rankings[:, rank] = indexes = scores.argmin(axis=1)
        scores[np.arange(_BUCKET_COUNT), indexes] = np.inf
    return rankings


class GatewayDirectory:
    """Gives each device a stable order of the live nodes, the same from every gateway.

    It uses weighted rendezvous hashing: when a node joins, leaves or changes its weight, devices move only to
    or from that node. A gateway that is not among a device's first MAX_LISTED_GATEWAYS appends itself, so
    that the device keeps its connection until the session ends.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._live_nodes: tuple[NodeAddress, ...] = ()
        self._variates: dict[str, NDArray[np.float32]] = {}  # By node name.
        self._addresses: list[GatewayAddress] = []
        self._own_indexes: list[int] = []  # Empty unless this node is live.
        self._rankings = memoryview(bytes(8 * _BUCKET_COUNT)).cast("Q")  # Four 16-bit indexes a bucket.
        self._lists: dict[int, tuple[GatewayAddress, ...]] = {}  # By ranking.
        self.set_live_nodes((config.address,))

    def set_live_nodes(self, live_nodes: tuple[NodeAddress, ...]) -> None:
        if live_nodes == self._live_nodes or self._config.gateway.load_balancer_url:
            return
        self._live_nodes = live_nodes
        addresses = list(map(self._config.get_gateway_address, live_nodes))
        if addresses != self._addresses or len(self._lists) > 2 * _BUCKET_COUNT:
            self._addresses, self._lists = addresses, {}
        self._own_indexes = [index for index, node in enumerate(live_nodes) if node.name == self._config.name]
        known = self._variates
        self._variates = {
            node.name: known[node.name] if node.name in known else _draw_variates(node.name)
            for node in live_nodes
        }
        if live_nodes:
            scores = np.stack([self._variates[node.name] / node.weight for node in live_nodes])
            self._rankings = memoryview(_rank_nodes(scores.T.copy()).tobytes()).cast("Q")

    def list_gateways(self, device_id: bytes) -> tuple[GatewayAddress, ...]:
        # The first four bytes select the shard.
        ranking = self._rankings[(device_id[4] | device_id[5] << 8) % _BUCKET_COUNT]
        gateways = self._lists.get(ranking)
        if gateways is None:
            gateways = self._lists[ranking] = self._order_gateways(ranking)
        return gateways

    def _order_gateways(self, ranking: int) -> tuple[GatewayAddress, ...]:
        gateway = self._config.gateway
        if gateway.load_balancer_url:
            ports = gateway.load_balancer_first_slate_port, gateway.load_balancer_background_port
            return (GatewayAddress(gateway.load_balancer_url, *ports),)
        indexes = dict.fromkeys([*struct.unpack("4H", struct.pack("Q", ranking)), *self._own_indexes])
        return tuple([self._addresses[index] for index in indexes]) if self._addresses else ()
