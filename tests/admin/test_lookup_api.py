"""The routes for product pages and personal slates."""

import asyncio
import contextlib
import itertools

import aiohttp
import pytest
from msgspec.structs import replace

from fixtures.admin import create_headers, serve_api
from fixtures.catalog import create_items
from fixtures.cluster import run_cluster
from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.access.credentials import Scope
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.environment import get_monotonic_time
from splitrank.environment.virtual.process import VirtualProcess
from splitrank.environment.virtual.runner import get_current_process
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.protocol.personal_slates import parse_personal_slate
from splitrank.simulation.virtual.machines import get_node_host

CANDIDATES_PATH, SLATE_PATH = "/v1/catalog/candidates", "/v1/catalog/personal-slate"


@pytest.fixture
async def client(tmp_path):
    items = create_items(40)
    items[2], items[3] = replace(items[2], regions=("FR",)), replace(items[3], available=False)
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(items)
        await operator.import_related_items({"item-0": ["item-1", "item-2", "item-3"], "item-4": ["item-5"]})
        async with serve_api(operator) as client:
            yield client


async def post_json(client, path, **body):
    return await (await client.post(path, json=body, raise_for_status=True)).json()


async def test_views_give_the_available_viewed_and_related_items_with_the_latest_first(client):
    async def list_ids(views, **fields):
        candidates = (await post_json(client, CANDIDATES_PATH, views=views, **fields))["candidates"]
        return [each["item_id"].removeprefix("item-") for each in candidates]

    assert await list_ids(["item-0", "unknown", "item-4"]) == ["0", "4", "1", "5"]
    assert await list_ids(["item-0", "item-4", "item-4"], count=2) == ["4", "0"]
    assert await list_ids(["item-0"], region="fr") == ["0", "1", "2"]
    assert await list_ids(["unknown"]) == await list_ids([]) == []


async def test_slate_has_each_known_item_once_with_equal_bytes_for_equal_scores(client):
    scores = [("item-1", -5), ("item-4", 1e9), ("gone", 7), ("item-5", -5), ("item-4", -9)]
    candidates = [{"item_id": item_id, "score": score} for item_id, score in scores]
    result = await post_json(client, SLATE_PATH, candidates=candidates, cursor="0.")
    assert result["unknown_item_ids"] == ["gone"]
    assert [*parse_personal_slate(result["slate"]).scores] == [255, 224, 224]


@pytest.mark.parametrize(
    "path, body, expected",
    [
        (SLATE_PATH, {"candidates": [{"item_id": "a", "score": 1}] * 301, "cursor": "0."}, "<= 300"),
        (SLATE_PATH, {"candidates": [{"item_id": "a"}], "cursor": "0."}, "`score` - at `$.candidates[0]`"),
        (SLATE_PATH, {"candidates": [{"item_id": 7, "score": 1}], "cursor": "0."}, "$.candidates[0].item_id"),
        (SLATE_PATH, {"candidates": [], "cursor": ""}, "cursor must be"),
        (CANDIDATES_PATH, {"views": "item-1"}, "$.views"),
        (CANDIDATES_PATH, {"views": [], "count": 301}, "$.count"),
    ],
)
async def test_bad_list_gets_an_error_that_names_the_field(client, path, body, expected):
    response = await client.post(path, json=body)
    assert response.status == 400 and expected in (await response.json())["error"]


@pytest.mark.slow
async def test_gateway_node_follows_the_catalog_until_it_is_revoked(tmp_path):
    async with run_cluster(tmp_path, settings={"store": {"backend": "etcd"}}) as (cluster, operator):
        secret = (await operator.create_credential("backend", [Scope.METRICS])).secret
        await (node := await cluster.add_gateway_node()).start()
        async with aiohttp.ClientSession(node.config.admin_url, headers=create_headers(secret)) as session:

            async def is_answered(expected):
                return await list_candidate_ids(session) == expected

            await wait_until(lambda: is_answered(["item-0"]))
            await operator.set_recalls(["item-0"], is_recalled=True)
            await asyncio.sleep(LEASE_SECONDS)
            assert await list_candidate_ids(session) in ([], 503)
            await wait_until(lambda: is_answered([]))
            assert (await session.put("/v1/catalog/related-items")).status == 405
            await operator.revoke_gateway_node(node.config.name)
            await wait_until(lambda: is_answered(503))


async def list_candidate_ids(session):
    """Return whether item-0 is a candidate as a list, or an error's status, or None without an answer."""
    with contextlib.suppress(aiohttp.ClientError):
        response = await session.post(CANDIDATES_PATH, json={"views": ["item-0"], "count": 1})
        if not response.ok:
            return response.status
        return [
            each["item_id"] for each in (await response.json())["candidates"] if each["item_id"] == "item-0"
        ]
    return None


@contextlib.asynccontextmanager
async def open_gateway_lookups(directory):
    """Yield the shop, and a function that runs `list_candidate_ids` on its gateway node."""
    async with open_shop(directory, gateway_node_count=1) as shop:
        node = shop.nodes[3]
        secret = (await shop.operator.create_credential("backend", [Scope.METRICS])).secret
        await asyncio.sleep(2)

        async def send_request():
            async with aiohttp.ClientSession(
                node.config.admin_url, headers=create_headers(secret)
            ) as session:
                return await list_candidate_ids(session)

        async def look_up():
            process = VirtualProcess(get_current_process().table, get_node_host(node), "backend")
            await process.start_program(send_request).wait_for_exit()
            return process.main_task.result()

        assert await look_up() == ["item-0"]
        yield shop, look_up


@pytest.mark.virtual_time
@pytest.mark.parametrize("fault", ["distance", "partition", "outage_after_the_recall"])
async def test_idle_gateway_node_offers_no_recalled_item(tmp_path, fault):
    async with open_gateway_lookups(tmp_path) as (shop, look_up):
        if fault == "distance":
            get_node_host(shop.nodes[3]).distance_seconds = 0.15
        elif fault == "partition":
            shop.cut_off(shop.nodes[3:])
        await shop.recall_item()
        await asyncio.sleep(LEASE_SECONDS)
        if fault == "outage_after_the_recall":
            suspend_members(shop)
        assert await look_up() == ([] if fault == "distance" else 503)


@pytest.mark.virtual_time
async def test_gateway_node_answers_lookups_while_the_voters_report_an_outage(tmp_path):
    async with open_gateway_lookups(tmp_path) as (shop, look_up):
        await asyncio.sleep(30)
        suspend_members(shop)
        for _ in range(30):
            await asyncio.sleep(0.7)
            start_time = get_monotonic_time()
            assert await look_up() == ["item-0"] and get_monotonic_time() - start_time < 0.6


def suspend_members(shop):
    for node, role in itertools.product(shop.nodes[:3], ("supervisor", "etcd")):
        shop.get_process(node, role).suspend()
