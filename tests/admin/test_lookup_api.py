"""The routes for product pages and personal slates."""

import asyncio
import contextlib

import aiohttp
import pytest
from msgspec.structs import replace

from fixtures.admin import create_headers, serve_api
from fixtures.catalog import create_items
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.access.credentials import Scope
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.protocol.personal_slates import parse_personal_slate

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
async def test_gateway_node_follows_the_catalog_and_answers_without_the_store(tmp_path):
    async with run_cluster(tmp_path, settings={"store": {"backend": "etcd"}}) as (cluster, operator):
        secret = (await operator.create_credential("backend", [Scope.METRICS])).secret
        await (node := await cluster.add_gateway_node()).start()
        async with aiohttp.ClientSession(node.config.admin_url, headers=create_headers(secret)) as session:

            async def is_candidate():
                """Return None until the node answers."""
                with contextlib.suppress(aiohttp.ClientError):
                    result = await post_json(session, CANDIDATES_PATH, views=["item-0"])
                    return "item-0" in [each["item_id"] for each in result["candidates"]]

            async def is_recalled():
                return await is_candidate() is False

            await wait_until(is_candidate)
            await operator.set_recalls(["item-0"], is_recalled=True)
            await wait_until(is_recalled)
            assert (await session.put("/v1/catalog/related-items")).status == 405
            await cluster.nodes[0].kill()
            for _ in range(3):
                await asyncio.sleep(0.6)  # The third request is after the node's copy has expired.
                assert await is_recalled()
            assert (await session.get("/v1/catalog/related-items?item_id=item-1")).status == 200
