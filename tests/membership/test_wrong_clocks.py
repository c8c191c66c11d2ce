"""While every store node's clock, or all but one of three, is right, no answer depends on a wrong clock."""

import asyncio
import contextlib
import time

import aiohttp
import msgspec
import psutil
import pytest

from fixtures.admin import create_headers
from fixtures.cluster import create_items, run_cluster
from fixtures.http_client import HttpConnection
from fixtures.node_commands import offset_node_clock, run_node_command
from fixtures.syncing_device import open_device
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.launcher import LocalCluster
from splitrank.privacy.counters import CounterSubject, TileOutcome, encode_counter
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import load_token_keys
from splitrank.store.compatibility import HEARTBEAT_PREFIX
from splitrank.store.interface import get_prefix_range

pytestmark = pytest.mark.slow
DAY_SECONDS = 86400
AGGREGATION_SETTINGS = {"min_publish_interval_seconds": 1, "max_publish_interval_seconds": 1}


@contextlib.asynccontextmanager
async def run_with_wrong_clock(directory, offset_seconds, *, store_node_count=3, has_gateway_node=False):
    """Yield a cluster and its operator. The last node's clock is off by `offset_seconds`."""
    cluster = LocalCluster.create(
        directory,
        node_count=store_node_count,
        settings={"store": {"backend": "etcd"}, "aggregation": AGGREGATION_SETTINGS},
    )
    jacket = CatalogItem(
        "jacket", "Jacket", "Coats", price="90.00", sale_price="45.00", sale_start=int(time.time()) + 3600
    )
    async with contextlib.AsyncExitStack() as stack:
        if not has_gateway_node:
            offset_node_clock(cluster.nodes[-1], offset_seconds)
        await stack.enter_async_context(cluster)
        operator = await stack.enter_async_context(open_operator(cluster.config))
        await operator.import_catalog([jacket, *create_items(20)])
        if has_gateway_node:
            node = await cluster.add_gateway_node()
            offset_node_clock(node, offset_seconds)
            await node.start()
        await cluster.wait_until_ready()
        yield cluster, operator


async def post_message(url, message):
    """Return the refusal's code, or "ok", and the body. Temporary refusals are repeated."""

    async def attempt_request():
        async with aiohttp.request("POST", url, data=encode_message(message)) as response:
            body = await response.read()
        code = "ok" if response.ok else msgspec.json.decode(body)["code"]
        return None if code in ("retry_elsewhere", "unavailable", "overloaded") else (code, body)

    return await wait_until(attempt_request)


async def wait_for_majority_time(url, token):
    async def serves_majority_time():
        code, body = await post_message(url + SYNC_PATH, SyncRequest(token=parse_token(token)))
        return code == "ok" and abs(decode_sync_body(body).response.unix_time - time.time()) < 60

    await wait_until(serves_majority_time)


def kill_control_process(node):
    for process in node.list_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            if "control" in process.cmdline():
                process.kill()


async def test_gateway_node_beside_one_store_node_starts_no_sale_early(tmp_path):
    async with run_with_wrong_clock(tmp_path, 7200, store_node_count=1, has_gateway_node=True) as (
        cluster,
        operator,
    ):
        with open_device(cluster.gateway_urls[-1:], operator.issue_token("phone")) as phone:
            assert (await phone.run_sync())["jacket"].price == "90.00"


async def test_gateway_node_starts_no_sale_early_in_an_outage_of_the_store(tmp_path):
    async with run_with_wrong_clock(tmp_path, 7200, has_gateway_node=True) as (cluster, operator):
        await wait_for_majority_time(cluster.gateway_urls[-1], token := operator.issue_token("phone"))
        await asyncio.gather(*(node.kill() for node in cluster.store_nodes[1:]))
        await asyncio.sleep(10)  # The samples of the other clocks expire.
        with open_device(cluster.gateway_urls[-1:], token) as phone:
            assert (await phone.run_sync())["jacket"].price == "90.00"


@pytest.mark.parametrize(
    ("offset_seconds", "age_seconds", "expected_code"),
    [(2 * DAY_SECONDS, 29 * DAY_SECONDS, "ok"), (-7200, 30 * DAY_SECONDS + 1800, "invalid_token")],
)
async def test_token_expires_by_the_majority_time(tmp_path, offset_seconds, age_seconds, expected_code):
    async with run_with_wrong_clock(tmp_path, offset_seconds) as (cluster, operator):
        await wait_for_majority_time(url := cluster.gateway_urls[-1], operator.issue_token("other"))
        token_keys = load_token_keys(cluster.secret_files.token_keys)
        token = issue_token(token_keys, "phone", get_unix_time=lambda: time.time() - age_seconds)
        code, _ = await post_message(url + SYNC_PATH, SyncRequest(token=parse_token(token)))
        assert code == expected_code


async def test_uploads_of_erased_devices_are_refused_although_one_clock_is_ahead(tmp_path):
    async with run_with_wrong_clock(tmp_path, 31 * DAY_SECONDS) as (cluster, operator):
        await operator.erase_devices(devices := [f"phone-{index}" for index in range(16)])
        requests = [
            UploadRequest(
                token=parse_token(operator.issue_token(each)),
                upload_id=bytes(16),
                base_version=1,
                kind=UploadKind.DELTA,
                payload=b"\1",
            )
            for each in devices
        ]
        url = cluster.gateway_urls[0] + UPLOADS_PATH
        results = await asyncio.gather(*(post_message(url, request) for request in requests))
        assert [code for code, _ in results] == ["rate_limited"] * len(devices)


async def test_report_has_the_counters_that_a_node_with_a_wrong_clock_folded(tmp_path):
    settings = {"aggregation": {"buffer_size": 1, "min_publish_interval_seconds": 1000}}
    cluster = LocalCluster.create(tmp_path, node_count=3, settings=settings)
    command_node, _, publishing_node = cluster.nodes
    offset_node_clock(publishing_node, 2 * DAY_SECONDS)
    # With equal intervals, any node may publish the version.
    config_text = publishing_node.config_path.read_text()
    publishing_node.config_path.write_text(config_text.replace("seconds = 1000", "seconds = 1"))
    async with cluster, open_operator(cluster.config) as operator:
        await operator.import_catalog(create_items())
        await cluster.wait_until_ready()
        await operator.feed.set_metrics(fraction=0.1)
        payload = encode_counter(TileOutcome.SHOWN, CounterSubject(False, 0, True, b""))
        token = parse_token(operator.issue_token("phone"))
        body = encode_message(UploadRequest(token, bytes(range(16)), 1, UploadKind.COUNTER, payload))

        async def is_acknowledged():
            connection = await HttpConnection.open(cluster.config.address.gateway_port)
            response = await connection.send_request(UPLOADS_PATH, body)
            connection.close()
            return response.status == 200

        async def is_counted():
            return await operator.get_latest_version() > 1

        await wait_until(is_acknowledged)
        await wait_until(is_counted)

        report = await run_node_command(command_node, "metrics", "report")

    assert report["counter_count"] == 1


async def restore_new_cluster(directory, backup_path, node_count, wrong_clock_count=0):
    """Restore through the first node once every node has sent a heartbeat, and return the epoch."""
    cluster = LocalCluster.create(directory, node_count=node_count)
    for node in cluster.nodes[:wrong_clock_count]:
        offset_node_clock(node, -1800)
    async with cluster, open_operator(cluster.config) as operator:

        async def has_all_heartbeats():
            heartbeat_range = get_prefix_range(HEARTBEAT_PREFIX)
            return len(await operator.stores.control.get_range(*heartbeat_range, node_count)) == node_count

        await wait_until(has_all_heartbeats)
        return (await run_node_command(cluster.nodes[0], "store", "restore", backup_path))["version"]


async def test_epoch_exceeds_lost_versions_while_three_of_five_clocks_are_right(tmp_path):
    backup_path = tmp_path / "backup"
    async with run_cluster(tmp_path / "original") as (cluster, _):
        await run_node_command(cluster.nodes[0], "store", "backup", backup_path)
    lost_epoch = await restore_new_cluster(tmp_path / "lost", backup_path, node_count=1)

    epoch = await restore_new_cluster(tmp_path / "new", backup_path, node_count=5, wrong_clock_count=2)

    assert epoch > lost_epoch


async def test_sale_keeps_its_end_after_a_change_through_a_restarted_node_whose_clock_is_ahead(tmp_path):
    async with run_with_wrong_clock(tmp_path, 7200) as (cluster, operator):
        node, sale_end = cluster.nodes[-1], int(time.time()) + 3600
        headers = create_headers(cluster.secret_files.admin_credential.read_text())

        async def lower_sale_price():
            body = {"upserts": [{"item_id": "boots", "sale_price": "40.00"}]}
            url = f"{node.config.admin_url}/v1/catalog/changes"
            with contextlib.suppress(aiohttp.ClientError):
                async with aiohttp.request("POST", url, json=body, headers=headers) as response:
                    return response.ok
            return False

        for _ in range(6):
            boots = CatalogItem(
                "boots", "Boots", "Shoes", price="90.00", sale_price="45.00", sale_end=sale_end
            )
            await operator.apply_catalog_changes([boots], [])
            kill_control_process(node)
            await wait_until(lower_sale_price)
            assert (await operator.catalog.find_items(["boots"]))["boots"].sale_end == sale_end
