import itertools
from collections import Counter
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from fixtures.kernels import encode_gateways, select_pool_gateways
from fixtures.seeds import list_seeds
from splitrank.config.gateway import GatewayConfig
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.config.store import StoreConfig
from splitrank.device.gateways import GatewayList
from splitrank.gateway.directory import MAX_LISTED_GATEWAYS, GatewayDirectory
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.wire import decode_content, encode_fields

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


def test_zones_change_no_first_choice():
    nodes = tuple(replace(node, zone=zone) for node, zone in zip(NODES, "abcbcbbb", strict=True))
    assert list_first_choices(nodes, nodes=nodes) == list_first_choices(NODES)


class Device:
    """Keeps the SDK's list of gateways and the pool of its continuation."""

    def __init__(self, nodes, app_urls, rng):
        self._nodes, self._device_id = (
            {f"https://{node.host}:7400": node for node in nodes},
            rng.randbytes(16),
        )
        self._gateways, self._pool_code = GatewayList(app_urls, rng), None

    def start_session(self):
        self._gateways.reset_order()

    def list_nodes(self):
        return [self._nodes[gateway.url] for gateway in self._gateways.ordered]

    def sync_at(self, node, directories):
        field, self._pool_code = select_pool_gateways(directories[node], self._device_id, self._pool_code)
        current = self._gateways.ordered[self.list_nodes().index(node)]
        self._gateways.set_listed(decode_content(field, SyncResponse).gateways, current)


@pytest.mark.parametrize("seed", list_seeds(5))
def test_device_retries_in_another_zone_and_leaves_its_pool_only_while_that_is_lost(seed):
    rng = Random(seed)
    nodes = [
        NodeAddress(f"{pool}{index}", f"{pool}{index}", weight=rng.uniform(0.1, 2), zone=zone, pool=pool)
        for pool in ("eu", "us", "asia")
        for index, zone in enumerate(rng.choice(["a", "ab", "aab", "abcabc", "aaaaab"]))
    ]
    directories = {node: create_directory([node], nodes=tuple(nodes)) for node in nodes}

    def set_live_nodes(live_nodes):
        for directory in directories.values():
            directory.set_live_nodes(live_nodes)

    set_live_nodes(tuple(nodes))
    home = rng.choice(nodes).pool
    home_nodes = [node for node in nodes if node.pool == home]
    # From an app's own gateway, a device returns to a pool of one node only with its next session.
    app_urls = [f"https://{node.host}:7400" for node in (nodes if home_nodes[1:] else home_nodes)]
    devices = [Device(nodes, app_urls, rng) for _ in range(30)]
    for device in devices:
        device.sync_at(rng.choice(home_nodes), directories)
        device.start_session()
        device.sync_at(device.list_nodes()[0], directories)
        device.sync_at(device.list_nodes()[0], directories)
        for _ in range(10):  # After failed attempts, any gateway may answer.
            device.sync_at(rng.choice(device.list_nodes()[:5]), directories)
            device.sync_at(device.list_nodes()[0], directories)
            device.sync_at(device.list_nodes()[0], directories)
            first, second, *others = device.list_nodes()
            assert first.pool == home and {node.pool for node in (second, *others[:4])} != {home}
            if len({node.zone for node in home_nodes}) > 1:
                assert second.pool == home and second.zone != first.zone
    set_live_nodes(tuple(node for node in nodes if node.pool != home))
    for device in devices:
        device.sync_at(next(node for node in device.list_nodes() if node.pool != home), directories)
        assert home not in {node.pool for node in device.list_nodes()[:2]}
    set_live_nodes(tuple(nodes))
    for device in devices:
        device.sync_at(device.list_nodes()[0], directories)
        assert device.list_nodes()[0].pool == home


@pytest.mark.parametrize(("home_pool", "knows_home"), [("", True), ("eu", True), ("eu", False)])
def test_device_returns_to_an_unnamed_pool_and_to_one_that_a_restarted_worker_has_not_seen(
    home_pool, knows_home
):
    nodes = home, other = (
        NodeAddress("home", "home", pool=home_pool),
        NodeAddress("other", "other", pool="us"),
    )
    directories = {node: create_directory([node], nodes=nodes if knows_home else (node,)) for node in nodes}
    directories[home].set_live_nodes(nodes)
    device = Device(nodes, ["https://home:7400"], Random(0))
    device.sync_at(home, directories)
    device.sync_at(other, directories)
    directories[other].set_live_nodes(nodes)
    device.sync_at(other, directories)
    assert device.list_nodes()[0] == home
