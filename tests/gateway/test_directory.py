import itertools
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from fixtures.kernels import encode_gateways
from splitrank.config.gateway import GatewayConfig
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.config.store import StoreConfig
from splitrank.gateway.directory import MAX_LISTED_GATEWAYS, GatewayDirectory
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.wire import encode_fields

NODES = tuple(NodeAddress(name=f"server{index}", host=f"host{index}") for index in range(8))
DEVICE_IDS = [compute_digest(b"%d" % index) for index in range(20_000)]


def create_directory(live_nodes, gateway_config=GatewayConfig(), nodes=NODES):  # noqa: B008
    config = NodeConfig(
        name=live_nodes[0].name,
        nodes=nodes,
        data_directory=Path(),
        secrets_directory=Path(),
        store=StoreConfig(backend="etcd"),
        gateway=gateway_config,
    )
    return GatewayDirectory(config)


def list_urls(live_nodes, *arguments, **options):
    directory = create_directory(live_nodes, *arguments, **options)
    directory.set_live_nodes(live_nodes)
    return [[gateway.url for gateway in directory.list_gateways(device_id)] for device_id in DEVICE_IDS]


def list_first_choices(*arguments, **options):
    return [urls[0] for urls in list_urls(*arguments, **options)]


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


@pytest.mark.parametrize("lost_count", [0, 3])
def test_devices_are_divided_by_weight(lost_count):
    nodes = tuple(replace(node, weight=(0.5, 1.0, 2.0)[index % 3]) for index, node in enumerate(NODES))
    live_nodes = nodes[lost_count:]
    device_counts = Counter(list_first_choices(live_nodes, nodes=nodes))
    devices_per_weight = len(DEVICE_IDS) / sum(node.weight for node in live_nodes)
    for node in live_nodes:
        expected_count = devices_per_weight * node.weight
        assert device_counts[f"https://{node.host}:7400"] == pytest.approx(expected_count, rel=0.1)


def test_devices_move_only_to_a_node_whose_weight_rises():
    joining_nodes = [(*NODES, NodeAddress("new", "new", weight=weight)) for weight in (0.1, 0.5)]
    for before, after in itertools.pairwise(map(list_first_choices, [NODES, *joining_nodes])):
        assert {new for old, new in zip(before, after, strict=True) if old != new} == {"https://new:7400"}


@pytest.mark.parametrize("node_count", [1, 2, 3, 4])
def test_small_cluster_is_listed_whole(node_count):
    expected_urls = [f"https://host{index}:7400" for index in range(node_count)]
    assert all(sorted(urls) == expected_urls for urls in list_urls(NODES[:node_count]))


def test_every_gateway_lists_itself_after_the_same_preferred_nodes():
    for first_urls, last_urls in zip(list_urls(NODES), list_urls(NODES[::-1]), strict=True):
        assert first_urls[:MAX_LISTED_GATEWAYS] == last_urls[:MAX_LISTED_GATEWAYS]
        assert first_urls.count("https://host0:7400") == last_urls.count("https://host7:7400") == 1


def test_nodes_adopted_in_steps_give_the_same_encoded_lists():
    stepwise, direct = create_directory(NODES), create_directory(NODES)
    direct.set_live_nodes(NODES)
    for _ in range(4):
        stepwise.set_live_nodes(NODES, max_new_count=2)
    for device_id in DEVICE_IDS[:200]:
        expected_field = encode_fields(SyncResponse, gateways=direct.list_gateways(device_id))
        assert encode_gateways(stepwise, device_id) == expected_field
    direct.set_live_nodes(())
    assert encode_gateways(direct, DEVICE_IDS[0]) == b""
