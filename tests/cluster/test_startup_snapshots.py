"""A node that starts in an outage serves a running node's state or a confirmed disk's, never an old one."""

import asyncio
import contextlib
import itertools
import shutil
from random import Random

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from fixtures.catalog import create_items
from fixtures.seeds import list_seeds
from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.catalog.blobs import get_cache_directory
from splitrank.catalog.head import read_head
from splitrank.catalog.writer import CatalogWriter
from splitrank.cluster.etcd.supervision import MemberSupervisor
from splitrank.cluster.joining import format_join_credential, join_cluster
from splitrank.cluster.snapshot_sharing import _create_peer_headers
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.gateway.startup_snapshot import get_disk_path
from splitrank.membership.placement import get_group_directory
from splitrank.membership.proxied_store import get_stream_port
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.simulation.virtual.machines import get_node_host
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.virtual_time

START_SECONDS = 10


@pytest.fixture
def keep_etcd_stopped(monkeypatch):
    async def refuse_start(self):
        await asyncio.sleep(1)
        return False

    return lambda: monkeypatch.setattr(MemberSupervisor, "_start_if_safe", refuse_start)


async def withdraw_item_and_device(shop):
    """Return the catalog's revision, once every node has saved it."""
    await shop.operator.revoke_devices(["thief"])
    revision = await shop.recall_item()
    await asyncio.sleep(3)
    return revision


async def assert_serves_soon(shop, node, revision):
    """No earlier answer may have another revision, or accept the revoked device."""
    deadline = get_monotonic_time() + START_SECONDS
    while (result := await shop.try_sync(node, "phone")) != revision:
        assert result in (None, RefusalCode.RETRY_ELSEWHERE) and get_monotonic_time() < deadline
        assert not isinstance(await shop.try_sync(node, "thief"), int)
        await asyncio.sleep(0.2)
    assert await shop.sync(node, "thief") == RefusalCode.INVALID_TOKEN


async def assert_serves_after_a_redirection(shop, node, revision):
    """Only a node that already serves records the first attempt."""
    assert await shop.sync(node, "phone") == RefusalCode.RETRY_ELSEWHERE
    await shop.wait_for_return()
    assert await shop.sync(node, "phone") == revision
    assert await shop.sync(node, "thief") == RefusalCode.INVALID_TOKEN


async def assert_never_serves(shop, nodes):
    """A device that repeats its sync gets the answer of an isolated node."""
    for node, _ in itertools.product(nodes * 12, range(2)):
        assert await shop.try_sync(node, "phone") in (None, RefusalCode.RETRY_ELSEWHERE)
        await asyncio.sleep(0.5 / len(nodes))
    await shop.wait_for_return()
    for node in nodes:
        assert await shop.try_sync(node, "phone") in (None, RefusalCode.RETRY_ELSEWHERE)


async def restart_nodes(nodes, change_disks=lambda: None):
    for node in nodes:
        await node.kill()
    change_disks()
    for node in nodes:
        await node.start()


@pytest.mark.parametrize("are_store_nodes_silent", [False, True])
async def test_nodes_restart_in_turn_while_the_store_is_down(
    tmp_path, monkeypatch, keep_etcd_stopped, are_store_nodes_silent
):
    for module in ("catalog.blobs", "catalog.small_blobs", "gateway.worker"):
        monkeypatch.setattr(f"splitrank.{module}.MIN_CACHED_BYTES", 6000)
    async with open_shop(tmp_path, gateway_node_count=1 + 2 * are_store_nodes_silent, item_count=150) as shop:
        await CatalogWriter(shop.operator.stores.control, tmp_path / "writer").apply_changes(
            create_items(170)[150:], []
        )
        await shop.operator.set_campaign("sale", item_ids=["item-1"])
        revision = await withdraw_item_and_device(shop)
        index = (await read_head(shop.operator.stores.control)).index
        assert {blob.size >= 6000 for blob in index if not blob.content} == {False, True}
        keep_etcd_stopped()
        for node in shop.nodes[:3]:
            get_node_host(node).is_connected = not are_store_nodes_silent
            shop.get_process(node, "etcd").suspend()
        for node in shop.nodes[3:] if are_store_nodes_silent else shop.nodes:
            await restart_nodes([node], lambda node=node: shutil.rmtree(get_cache_directory(node.config)))
            if are_store_nodes_silent:
                await asyncio.sleep(START_SECONDS)
                await assert_serves_after_a_redirection(shop, node, revision)
            else:
                await assert_serves_soon(shop, node, revision)
            await asyncio.sleep(2)


async def test_node_follows_the_store_again_after_a_start_without_it(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=1, worker_count=2) as shop:
        revision, node = await withdraw_item_and_device(shop), shop.nodes[3]
        processes = [
            shop.get_process(*each) for each in itertools.product(shop.nodes[:3], ("supervisor", "etcd"))
        ]
        for process in processes:
            process.suspend()
        await restart_nodes([node], get_disk_path(node.config).unlink)
        await asyncio.sleep(START_SECONDS)
        await assert_serves_soon(shop, node, revision)
        for process in processes:
            process.resume()
        revision = await shop.recall_item("item-1")
        await shop.operator.revoke_devices(["other-thief"])
        await asyncio.sleep(LEASE_SECONDS)
        assert await shop.sync(node) == revision

        async def is_revoked():
            return await shop.sync(node, "other-thief") == RefusalCode.INVALID_TOKEN

        await wait_until(is_revoked, 3)


async def test_disks_that_every_store_node_confirms_serve_without_etcd(tmp_path, keep_etcd_stopped):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        await shop.operator.set_controls(is_training_enabled=False)
        await shop.operator.set_campaign("sale", item_ids=["item-1"])
        revision = await withdraw_item_and_device(shop)
        keep_etcd_stopped()
        await restart_nodes(shop.nodes)
        await asyncio.gather(*(assert_serves_soon(shop, node, revision) for node in shop.nodes))


async def read_first_time_error(shop, node):
    """Return the error of the Unix time in the first sync that `node` answers."""
    async with asyncio.timeout(2 * START_SECONDS):
        while True:
            with contextlib.suppress(ConnectionRefusedError):
                if (response := await shop.post_sync(node, shop.encode_sync("phone"), "")).status == 200:
                    return decode_sync_body(response.body).response.unix_time - get_unix_time()
            await asyncio.sleep(0.02)


@pytest.mark.parametrize("restarted_count", [4, 2], ids=["confirmed disks", "running peers"])
async def test_nodes_with_wrong_clocks_serve_the_majority_time_from_their_first_sync(
    tmp_path, keep_etcd_stopped, restarted_count
):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        await withdraw_item_and_device(shop)
        keep_etcd_stopped()
        for node in shop.nodes[:3]:
            shop.get_process(node, "etcd").suspend()
        for node in shop.nodes[2:]:
            get_node_host(node).clock_skew_seconds += 7200
        await asyncio.sleep(3.13)  # A worker's next release then precedes its next read of the node's clock.
        await restart_nodes(shop.nodes[-restarted_count:])
        errors = await asyncio.gather(*(read_first_time_error(shop, node) for node in shop.nodes))
        assert errors == pytest.approx([0] * 4, abs=3)


@pytest.mark.parametrize(
    "change", ["recall", "revocation", "switch", "silent_store_node", "empty_store_node"]
)
async def test_unconfirmed_disk_is_never_served(tmp_path, keep_etcd_stopped, change):
    """Every node has an old snapshot, and one store node has an old member too."""
    async with open_shop(tmp_path / "shop", gateway_node_count=1) as shop:
        await asyncio.sleep(2)
        snapshots = {path: path.read_bytes() for path in (get_disk_path(node.config) for node in shop.nodes)}
        member_directory = get_group_directory(shop.nodes[0].config, 0)
        shutil.copytree(member_directory, tmp_path / "member")
        match change:
            case "recall":
                await shop.recall_item()
            case "revocation":
                await shop.operator.revoke_devices(["phone"])
            case "switch":
                await shop.operator.set_controls(is_training_enabled=False)

        def roll_back_disks():
            for path, content in snapshots.items():
                path.write_bytes(content)
            shutil.rmtree(member_directory)
            if change != "empty_store_node":
                shutil.copytree(tmp_path / "member", member_directory)

        keep_etcd_stopped()
        await restart_nodes(shop.nodes, roll_back_disks)
        get_node_host(shop.nodes[1]).is_connected = change != "silent_store_node"
        await assert_never_serves(shop, [shop.nodes[0], shop.nodes[3]])


async def test_node_with_an_old_disk_takes_the_snapshot_of_a_running_node(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=2) as shop:
        stale_node = shop.nodes[3]
        get_node_host(stale_node).is_connected = False
        revision = await withdraw_item_and_device(shop)
        for store_node in shop.nodes[:3]:
            get_node_host(store_node).is_connected = False
        get_node_host(stale_node).is_connected = True
        await restart_nodes([stale_node])  # Its disk lacks the recall, and the running node has it.
        await asyncio.sleep(START_SECONDS)
        await assert_serves_after_a_redirection(shop, stale_node, revision)


async def test_running_snapshot_is_not_used_if_the_disk_has_a_later_recall(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=2) as shop:
        stale_node, node = shop.nodes[3:]
        get_node_host(stale_node).is_connected = False
        await withdraw_item_and_device(shop)
        for store_node in shop.nodes[:3]:
            get_node_host(store_node).is_connected = False
        get_node_host(stale_node).is_connected = True
        await restart_nodes([node])
        await assert_never_serves(shop, [node])


async def test_node_that_was_stopped_while_a_key_was_retired_accepts_no_token_of_it(
    tmp_path, keep_etcd_stopped
):
    async with open_shop(tmp_path) as shop:
        await asyncio.sleep(2)
        keep_etcd_stopped()
        for node in shop.nodes[1:]:
            await node.kill()
        path = SecretFiles(shop.nodes[0].config.secrets_directory).token_keys
        token, keys = shop.operator.issue_token("phone"), load_token_keys(path)
        shop.operator.issue_token = lambda device: token
        path.write_bytes(msgspec.json.encode(replace(keys, active_key_id=99, keys={99: bytes(32)})))
        await shop.nodes[1].start()
        await assert_never_serves(shop, [shop.nodes[1]])


@pytest.mark.parametrize("seed", list_seeds(1))
async def test_no_restart_with_an_old_snapshot_undoes_a_withdrawal(tmp_path, keep_etcd_stopped, seed):
    rng = Random(seed)
    async with open_shop(tmp_path, gateway_node_count=2) as shop:
        await asyncio.sleep(2)
        old_snapshots = {node: get_disk_path(node.config).read_bytes() for node in shop.nodes}
        has_recall, has_revocation = rng.choice([(True, True), (True, False), (False, True)])
        revision = await (shop.recall_item() if has_recall else shop.sync(shop.nodes[0]))
        if has_revocation:
            await shop.operator.revoke_devices(["thief"])
        await asyncio.sleep(3)
        keep_etcd_stopped()
        await restart_nodes(rng.sample(shop.nodes[:3], 2))
        for _ in range(4):
            nodes = rng.sample(shop.nodes, rng.choice([1, 2, 4, 5]))

            def change_disks(nodes=nodes):
                for node in nodes:
                    path, content = get_disk_path(node.config), old_snapshots[node]
                    if rng.random() < 0.7:
                        path.write_bytes(rng.choice([content, content, content[: len(content) // 2]]))

            await restart_nodes(nodes, change_disks)
            for node in shop.nodes:
                get_node_host(node).is_connected = True
            silent_node = rng.choice([None, *shop.nodes])
            if silent_node:
                get_node_host(silent_node).is_connected = False
            for _ in range(rng.choice([2, 8])):
                await asyncio.sleep(1)
                for node in [node for node in shop.nodes if node is not silent_node] * 2:
                    assert await shop.try_sync(node, "phone") in (None, RefusalCode.RETRY_ELSEWHERE, revision)
                    assert not (has_revocation and await shop.try_sync(node, "thief") == revision)


async def test_gateway_command_keeps_its_own_files_while_no_store_node_answers(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        path, address = shop.nodes[3].config_path, shop.nodes[3].config.address
        arguments = (
            [node.config.address for node in shop.nodes[:3]],
            format_join_credential(shop.faults.cluster.secret_files),
        )
        for node in shop.nodes:
            await node.kill()
        assert await join_cluster(path.parent, *arguments, address, core_count=1, settings={}) == path
        with pytest.raises(StoreUnavailableError):  # The files are from an image of another machine.
            await join_cluster(
                path.parent, *arguments, replace(address, name="other"), core_count=1, settings={}
            )


async def test_requests_without_the_secrets_of_a_node_are_refused(tmp_path):
    async with open_shop(tmp_path, gateway_node_count=1) as shop, aiohttp.ClientSession() as session:
        store_config, address = shop.nodes[0].config, shop.nodes[3].config.address
        store_port = get_stream_port(store_config.address)
        endpoints = {
            f"{store_config.address.host}:{store_port}": "Node 00.{}",
            f"{address.host}:{address.store_report_port}": f"Peer {'0' * 64} node-1",
        }
        for (endpoint, authorization), path in itertools.product(
            endpoints.items(), ("", "/blob/a", "/stored-revisions")
        ):
            url = f"https://{endpoint}/v1/gateways/snapshot{path}"
            async with session.get(url, ssl=False, headers={"Authorization": authorization}) as response:
                assert response.status == 401


async def test_revoked_gateway_node_gets_no_snapshot_under_any_name(tmp_path):
    async def fetch_status(client_name, config=None):
        url = f"https://{peer.address.host}:{peer.address.store_report_port}/v1/gateways/snapshot"
        headers = _create_peer_headers(config or revoked, client_name, peer.name)
        async with session.get(url, ssl=False, headers=headers) as response:
            return response.status

    async with open_shop(tmp_path, gateway_node_count=2) as shop, aiohttp.ClientSession() as session:
        revoked, peer = (node.config for node in shop.nodes[3:])
        await shop.operator.revoke_gateway_node(revoked.name)
        await asyncio.sleep(70)
        assert await fetch_status(revoked.name) == 409
        for node in shop.nodes[:3]:
            await node.kill()
        await asyncio.sleep(5)
        assert [await fetch_status(name) for name in (revoked.name, "node-1")] == [403, 401]
        assert await fetch_status("node-1", shop.nodes[0].config) == 200
        keys = load_token_keys(path := SecretFiles(peer.secrets_directory).token_keys)
        path.write_bytes(msgspec.json.encode(replace(keys, active_key_id=99, keys={99: bytes(32)})))
        assert await fetch_status("node-1", shop.nodes[0].config) == 401
