"""While every store node's clock, or all but one of three, is right, no answer depends on a wrong clock."""

import asyncio
import contextlib
import functools
import time

import aiohttp
import msgspec
import psutil
import pytest

from fixtures.admin import create_headers
from fixtures.cluster import create_items
from fixtures.syncing_device import open_device
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.launcher import LocalCluster
from splitrank.feed_settings.metrics_report import read_metrics_report
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import load_token_keys
from splitrank.simulation.server_faults.machine import Machine

pytestmark = pytest.mark.slow
DAY_SECONDS = 86400
AGGREGATION_SETTINGS = {"min_publish_interval_seconds": 1, "max_publish_interval_seconds": 1}


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def set_clock_offset(stack, node, offset_seconds):
    (machine := Machine(0, node, None)).install_clock_hook()
    await stack.enter_async_context(machine.offset_clock(offset_seconds))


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
            await set_clock_offset(stack, cluster.nodes[-1], offset_seconds)
        await stack.enter_async_context(cluster)
        operator = await stack.enter_async_context(open_operator(cluster.config))
        await operator.import_catalog([jacket, *create_items(20)])
        if has_gateway_node:
            node = await cluster.add_gateway_node()
            await set_clock_offset(stack, node, offset_seconds)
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


async def has_later_version(operator, version):
    return await operator.get_latest_version() > version


@expect_failure("a gateway node's own clock ties with the only store node's, and wins")
async def test_gateway_node_beside_one_store_node_starts_no_sale_early(tmp_path):
    async with run_with_wrong_clock(tmp_path, 7200, store_node_count=1, has_gateway_node=True) as (
        cluster,
        operator,
    ):
        await asyncio.sleep(5)  # The gateway node samples the store node's clock each second.
        with open_device(cluster.gateway_urls[-1:], operator.issue_token("phone")) as phone:
            assert (await phone.run_sync())["jacket"].price == "90.00"


@expect_failure("8 s into an outage, a node forgets the offset that it has measured")
async def test_gateway_node_starts_no_sale_early_in_an_outage_of_the_store(tmp_path):
    async with run_with_wrong_clock(tmp_path, 7200, has_gateway_node=True) as (cluster, operator):
        await wait_for_majority_time(cluster.gateway_urls[-1], token := operator.issue_token("phone"))
        await asyncio.gather(*(node.kill() for node in cluster.store_nodes[1:]))
        await asyncio.sleep(10)
        with open_device(cluster.gateway_urls[-1:], token) as phone:
            assert (await phone.run_sync())["jacket"].price == "90.00"


@expect_failure("a gateway judges a token's expiry by its own clock")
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


@expect_failure("an aggregator judges the end of an erasure by its own clock")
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


@expect_failure("the publisher dates a version, and so its counters, by its own clock")
async def test_report_has_the_counters_that_a_node_whose_clock_is_ahead_has_folded(tmp_path):
    async with run_with_wrong_clock(tmp_path, 2 * DAY_SECONDS) as (cluster, operator):
        await operator.feed.set_metrics(fraction=0.5)
        *other_nodes, skewed_node = cluster.nodes
        await wait_for_majority_time(cluster.gateway_urls[-1], operator.issue_token("other"))
        counter_count = 0
        while "(fold)" not in skewed_node.log_path.read_text():
            for node in other_nodes:  # Until their restart, only the last node can become the publisher.
                kill_control_process(node)
            version, counter_count = await operator.get_latest_version(), counter_count + 1
            request = UploadRequest(
                token=parse_token(operator.issue_token(f"phone-{counter_count}")),
                upload_id=bytes(16),
                base_version=version,
                kind=UploadKind.COUNTER,
                payload=bytes(6),
            )
            if (result := await post_message(cluster.gateway_urls[0] + UPLOADS_PATH, request))[0] != "ok":
                raise RuntimeError(f"the counter was refused: {result}")
            await wait_until(functools.partial(has_later_version, operator, version))
        assert (await read_metrics_report(operator.stores.control)).counter_count == counter_count


@expect_failure("the admin listener serves before the node has compared its clock")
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
