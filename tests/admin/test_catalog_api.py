import asyncio
import json

import pytest

from fixtures.admin import serve_api
from fixtures.catalog import create_items
from splitrank.admin.operator import open_operator
from splitrank.admin.routes import MAX_BODY_BYTES
from splitrank.cluster.launcher import LocalCluster


@pytest.fixture
async def client(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items(40))
        async with serve_api(operator) as client:
            yield client


async def test_chunked_changes_count_with_their_actual_size(client):
    async def send_chunked(content):
        return (await client.post("/v1/catalog/changes", data=content, chunked=True)).status

    bodies = [json.dumps({"upserts": [{"item_id": f"item-{index}", "price": "1.00"}]}) for index in range(40)]
    assert set(await asyncio.gather(*map(send_chunked, bodies))) == {200}

    async def generate_excess():
        yield b" " * (MAX_BODY_BYTES + 1)

    assert await send_chunked(generate_excess()) == 413


async def test_recall_is_listed_reported_and_lifted(client):
    async def call_api(method, path, body=None):
        return await (await client.request(method, "/v1/" + path, json=body, raise_for_status=True)).json()

    assert (await call_api("POST", "catalog/recalls", {"item_ids": ["item-1", "a/b"]}))["updated_count"] == 1
    result = await call_api(
        "POST", "catalog/changes", {"upserts": [{"item_id": "item-1", "available": True}]}
    )
    assert result["recalled_item_ids"] == ["item-1"]
    assert (await call_api("GET", "catalog/items?item_id=item-1"))["items"][0]["is_recalled"]
    (warning,) = (await call_api("PUT", "campaigns/a", {"item_ids": ["item-1", "item-2"]}))["warnings"]
    assert warning.endswith("unavailable: item-1")
    assert (await call_api("DELETE", "catalog/recalls?item_id=item-1"))["updated_count"] == 1
    assert await call_api("GET", "catalog/recalls") == {"item_ids": ["a/b"]}


async def test_second_pin_at_one_position_gets_a_warning(client):
    for name, expected_count in (("a", 0), ("b", 1)):
        body = {"item_ids": [f"item-{expected_count}"], "action": "pin", "positions": [3]}
        result = await (await client.put(f"/v1/campaigns/{name}", json=body)).json()
        assert len(result.get("warnings", [])) == expected_count


async def test_only_a_deletion_empties_the_related_items(client):
    assert (await client.put("/v1/catalog/related-items", json={"related_items": {}})).status == 400
    assert (await client.delete("/v1/catalog/related-items")).status == 204
