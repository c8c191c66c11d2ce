from collections import Counter
from pathlib import Path

from splitrank.config.gateway import GatewayConfig
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.config.store import StoreConfig
from splitrank.gateway.directory import GatewayDirectory
from splitrank.protocol.digests import compute_digest

NODES = tuple(NodeAddress(name=f"server{index}", host=f"host{index}") for index in range(8))
DEVICE_IDS = [compute_digest(b"%d" % index) for index in range(20_000)]


def list_first_choices(live_nodes, gateway_config=GatewayConfig()):  # noqa: B008
    config = NodeConfig(
        name=live_nodes[0].name,
        nodes=NODES,
        data_directory=Path(),
        secrets_directory=Path(),
        store=StoreConfig(backend="etcd"),
        gateway=gateway_config,
    )
    directory = GatewayDirectory(config)
    directory.set_live_nodes(live_nodes)
    return [directory.list_gateways(device_id)[0].url for device_id in DEVICE_IDS]


def test_only_the_devices_of_a_lost_node_move_and_they_spread_evenly():
    before, after = list_first_choices(NODES), list_first_choices(NODES[1:])
    assert {old for old, new in zip(before, after, strict=True) if old != new} == {"https://host0:7400"}
    for choices, node_count in ((before, 8), (after, 7)):
        device_counts = Counter(choices)
        assert len(device_counts) == node_count
        assert max(device_counts.values()) < 1.08 * len(DEVICE_IDS) / node_count


def test_load_balancer_replaces_the_nodes():
    gateway_config = GatewayConfig(load_balancer_url="https://feed.example.com")
    assert set(list_first_choices(NODES, gateway_config)) == {"https://feed.example.com"}
