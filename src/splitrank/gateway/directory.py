"""The list of gateways that a sync response carries."""

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import GatewayAddress

MAX_LISTED_GATEWAYS = 4
_BUCKET_COUNT = 4096


class GatewayDirectory:
    """Gives each device a stable order of the live nodes, the same from every gateway.

    Devices are divided evenly among the nodes. Those of a lost node spread over all the others, by
    rendezvous hashing, and no other device moves.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._live_nodes: tuple[NodeAddress, ...] = (config.address,)
        self._lists: dict[int, tuple[GatewayAddress, ...]] = {}
        self._addresses = {
            node.name: GatewayAddress(
                config.get_public_url(node, node.gateway_port),
                config.get_public_url(node, node.first_slate_port),
            )
            for node in config.nodes
        }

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
        home_name = self._config.nodes[bucket % len(self._config.nodes)].name
        names = sorted(
            (node.name for node in self._live_nodes),
            key=lambda name: (name != home_name, compute_digest(f"{bucket}/{name}".encode())),
        )
        return tuple(self._addresses[name] for name in names[:MAX_LISTED_GATEWAYS])
