"""The gateway lists of whole nodes, in virtual time."""

import asyncio
from collections import Counter
from random import Random

import pytest

from fixtures.scripted_gateway import VirtualClock
from fixtures.seeds import list_seeds
from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.cluster.deployment import create_node_configs
from splitrank.config.node import NodeAddress
from splitrank.device import DeviceOptions, MemoryStorage
from splitrank.device.client import ProtocolClient
from splitrank.device.exchange import Response
from splitrank.device.gateways import GatewayList
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.membership.listing import GatewayNodeStatus, NodeListing
from splitrank.membership.probes import is_gateway_ready
from splitrank.membership.weights import RAMP_SECONDS
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.runtime.secrets import SecretFiles

pytestmark = pytest.mark.virtual_time


def get_address(node):
    return node.config.get_gateway_address(node.config.address)


async def list_next_nodes(shop, node, device_count, *, starts_session=False, is_isolated=False):
    """Return the order of the nodes for each new device that `node`, its app's only gateway, has answered."""
    nodes, orders = {get_address(each): each for each in shop.nodes}, []
    for _ in range(device_count):
        message = shop.encode_sync()
        if is_isolated:  # It answers only a device that returns.
            await shop.post_sync(node, message, "")
            await shop.wait_for_return()
        response = decode_sync_body((await shop.post_sync(node, message, "")).body).response
        gateways = GatewayList([get_address(node)], Random(0))
        gateways.set_listed(response.gateways, get_address(node), is_draining=response.is_draining)
        if starts_session:
            gateways.reset_order()
        orders.append([nodes[each] for each in gateways.ordered if each in response.gateways])
    return orders


async def start_node(node):
    await node.start()
    await wait_until(lambda: is_gateway_ready(node.config))


async def test_lists_name_store_nodes_only_while_the_gateway_nodes_are_gone(tmp_path):
    async with open_shop(tmp_path, 1, gateway_node_count=2, store_settings={"backend": "etcd"}) as shop:
        store_node, *gateway_nodes = shop.nodes
        await asyncio.sleep(RAMP_SECONDS + 10)
        for node in shop.nodes:
            assert all({*order} == {*gateway_nodes} for order in await list_next_nodes(shop, node, 10))
        await asyncio.gather(*(node.kill() for node in gateway_nodes))
        await asyncio.sleep(10)
        for first, second, _ in await list_next_nodes(shop, store_node, 10):
            assert first in gateway_nodes and second is store_node
        await asyncio.sleep(65)
        assert await list_next_nodes(shop, store_node, 1) == [[store_node]]


def create_client(shop, node, name):
    options = DeviceOptions(clock=VirtualClock(), random_source=Random(0))
    token = shop.operator.issue_token(name)
    return ProtocolClient(gateways=[get_address(node)], token=token, storage=MemoryStorage(), options=options)


async def sync_client(shop, client, silent_nodes=()):
    """Return the nodes that the SDK tries, and the `catalog_revision` that the last one answers."""
    nodes, tried_nodes = {get_address(each).url: each for each in shop.nodes}, []
    client.request_sync()
    while True:
        if not (request := client.poll_request()):
            client.clock.now = client.get_due_time()
            continue
        tried_nodes.append(node := nodes[request.gateways[0].url])
        if node not in silent_nodes:
            response = await shop.post_sync(node, request.body, "")
            client.handle_response(request, Response(response.status, response.body, request.gateways[0]))
            if response.status == 200:
                return tried_nodes, decode_sync_body(response.body).response.catalog_revision


@pytest.mark.parametrize("store_node_count", [1, 3])
async def test_device_finds_a_recall_while_every_gateway_node_is_cut_off_from_the_store(
    tmp_path, store_node_count
):
    """A returning device and a new installation reach only one of the store nodes."""
    async with open_shop(
        tmp_path, store_node_count, gateway_node_count=2, store_settings={"backend": "etcd"}
    ) as shop:
        store_nodes, gateway_nodes = shop.nodes[:-2], shop.nodes[-2:]
        await asyncio.sleep(RAMP_SECONDS + 10)
        clients = [create_client(shop, gateway_nodes[0], f"phone-{index}") for index in range(6)]
        for client in clients[::2]:
            await sync_client(shop, client)
            assert {*client.gateways.ordered} == {*map(get_address, gateway_nodes)}
        shop.cut_off(gateway_nodes)
        await asyncio.sleep(4)
        recall_revision = await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        for client in clients:
            tried_nodes, revision = await sync_client(shop, client, store_nodes[1:])
            assert revision >= recall_revision and tried_nodes[0] in gateway_nodes


async def test_isolated_gateway_node_sends_no_device_to_a_store_node_that_it_reaches(tmp_path):
    """The last store node would otherwise get a sync of every device during an outage."""
    async with open_shop(tmp_path, gateway_node_count=2) as shop:
        await asyncio.sleep(RAMP_SECONDS + 10)
        await sync_client(shop, client := create_client(shop, shop.nodes[3], "phone"))
        await asyncio.gather(*(node.kill() for node in shop.nodes[1:3]))
        await asyncio.sleep(10)
        tried_nodes, _ = await sync_client(shop, client, shop.nodes[1:3])
        assert {*tried_nodes} == {*shop.nodes[1:]}


@pytest.mark.parametrize("method", ["command", "join secret", "command after a stop"])
async def test_revoked_gateway_nodes_leave_the_lists_within_seconds(tmp_path, method):
    async with open_shop(tmp_path, 1, gateway_node_count=2, store_settings={"backend": "etcd"}) as shop:
        store_node, *gateway_nodes = shop.nodes
        if method == "command after a stop":
            await asyncio.gather(*(node.kill() for node in gateway_nodes))
            await asyncio.sleep(20)
        if method == "join secret":
            SecretFiles(store_node.config.secrets_directory).join_secret.write_text("replacement\n")
        else:
            for node in gateway_nodes:
                await shop.operator.revoke_gateway_node(node.config.name)
        await asyncio.sleep(6)
        assert await list_next_nodes(shop, store_node, 10) == [[store_node]] * 10


async def test_store_node_that_cannot_read_the_heartbeats_is_second_in_its_lists(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=2) as shop:
        survivor, gateway_nodes = shop.nodes[0], shop.nodes[3:]
        await asyncio.sleep(RAMP_SECONDS + 10)
        assert all({*order} == {*gateway_nodes} for order in await list_next_nodes(shop, survivor, 10))
        await asyncio.gather(*(node.kill() for node in shop.nodes[1:]))
        await asyncio.sleep(20)
        for order in await list_next_nodes(shop, survivor, 10, is_isolated=True):
            assert order[0] in gateway_nodes and order[1] is survivor


@pytest.mark.parametrize("seed", list_seeds(1))
async def test_first_nodes_after_a_power_loss_send_devices_to_all_gateway_nodes(tmp_path, seed):
    rng = Random(seed)
    async with open_shop(tmp_path, 1, gateway_node_count=4, store_settings={"backend": "etcd"}) as shop:
        store_node, *gateway_nodes = shop.nodes
        await asyncio.gather(*(node.kill() for node in shop.nodes))
        await asyncio.sleep(rng.uniform(4, 200))
        rng.shuffle(gateway_nodes)
        started_nodes = []
        for node in store_node, *gateway_nodes:
            await start_node(node)
            started_nodes.append(node)
            await asyncio.sleep(rng.uniform(5, 8))
            is_over, first_node = len(started_nodes) > 3, started_nodes[:2][-1]
            expected_nodes = started_nodes[1:] if is_over else gateway_nodes
            orders = await list_next_nodes(shop, first_node, 100, starts_session=is_over)
            counts = Counter(order[0] for order in orders)
            assert counts.keys() <= {*expected_nodes} and max(counts.values()) < 55
            assert all({*order[:2]} & {*started_nodes} for order in orders)
        assert not any(store_node in order for order in orders)


def create_listing(pools=("",)):
    store_nodes = [
        NodeAddress(f"store{index}", f"host{index}", pool=each) for index, each in enumerate(pools)
    ]
    return NodeListing(create_node_configs(store_nodes, {})[0]), store_nodes


def record_poll(listing, store_nodes, states):
    """`states` has a letter for each gateway node: ready, starting or lost. Return those that are listed."""
    statuses = [
        GatewayNodeStatus(NodeAddress(str(index), weight=0.1), 1.0, state != "l", state == "r")
        for index, state in enumerate(states)
    ]
    listing.record_poll([*store_nodes, *(each.address for each in statuses if each.is_ready)], statuses)
    return "".join(states[int(node.name)] for node in listing.nodes if node.name.isdigit())


@pytest.mark.parametrize(
    ("polls", "expected_states"),
    [
        (["rrrrrr", "rrrrll"], "rrrr"),  # The loss of a zone.
        (["rrrrrr", "rrllll", "rrrrll"], "rrrr"),  # Likewise, if it delays the others' heartbeats.
        (["rrrr", "rrll"], "rr"),
        (["rr", "rrsssss"], "rr"),  # New nodes.
        (["", "ss"], ""),
        (["l"], ""),
        (["rrrr", "rlll"], "rlll"),
        (["llss", "rrsl"], "rrsl"),
        (["llss", "rrrl"], "rrr"),
        (["rsss"] * 60, "rsss"),
        (["rsss"] * 70, "r"),
    ],
)
async def test_absent_nodes_are_listed_only_for_a_minute_after_most_were_lost(polls, expected_states):
    listing, store_nodes = create_listing()
    listed_states = [record_poll(listing, store_nodes, states) for states in polls][-1]
    assert listed_states == expected_states
    has_absent_nodes = bool(expected_states.strip("r"))
    assert listing.sheds_devices == has_absent_nodes == (store_nodes[0] not in listing.nodes)


async def test_pool_without_gateway_nodes_keeps_its_store_nodes():
    listing, (omitted, kept, _) = create_listing(("", "other", "other"))
    record_poll(listing, [omitted, kept], "ll")
    assert kept in listing.nodes and omitted not in listing.nodes


async def test_node_whose_own_heartbeats_are_late_does_not_follow_itself():
    listing, (own_node,) = create_listing()
    statuses = [GatewayNodeStatus(each, 1.0, False, False) for each in (own_node, NodeAddress("other"))]
    listing.record_poll([own_node], statuses)
    assert own_node in listing.nodes and listing.silent_names == {"other"}
