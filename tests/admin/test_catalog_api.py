import asyncio
import json

import msgspec
import pytest

from fixtures.admin import serve_api
from fixtures.catalog import create_items
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.catalog_api import CatalogChangesBody
from splitrank.admin.operator import open_operator
from splitrank.admin.routes import MAX_BODY_BYTES
from splitrank.catalog.rebuilds import ignore_progress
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


async def test_source_versions_outlast_a_backup_and_its_restore(tmp_path):
    upserts = [{"item_id": f"item-{index}", "title": "Old", "price": "5.00"} for index in range(300)]
    older = {"upserts": upserts, "source_version": 1}
    newer = {
        "upserts": [{"item_id": "item-1", "price": "12.00", "source_version": 2}],
        "removals": [{"item_id": "item-2", "source_version": 2}],
    }
    async with open_operator(LocalCluster.create(tmp_path / "old").config) as operator:
        await operator.import_catalog(create_items(40))
        async with serve_api(operator) as client:
            for body in (older, newer):
                await client.post("/v1/catalog/changes", json=body, raise_for_status=True)
            response = await client.post("/v1/catalog/changes", json=older | {"source_version": -1})
            assert response.status == 400 and "source_version" in (await response.json())["error"]
        await create_backup(operator, tmp_path / "backup", ignore_progress)
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as operator:
        await restore_backup(operator, tmp_path / "backup", ignore_progress)
        change = msgspec.convert(older, CatalogChangesBody).create_change()  # A restore suspends credentials.
        assert len((await operator.submit_catalog_change(change)).outdated_item_ids) == 300
        items = await operator.catalog.find_items(["item-1", "item-2"])
        assert {item_id: item.price for item_id, item in items.items()} == {"item-1": "12.00"}


async def test_campaigns_name_products_by_their_skus(client):
    async def set_campaign(name, action, *item_ids):
        body = {"action": action, "item_ids": item_ids}
        return await (await client.put(f"/v1/campaigns/{name}", json=body, raise_for_status=True)).json()

    await client.post("/v1/catalog/changes", json={"upserts": [{"item_id": "item-1", "skus": ["S", "M"]}]})
    assert (await set_campaign("clearance", "bury", "S", "L"))["unknown_item_ids"] == ["L"]
    (warning,) = (await set_campaign("sale", "boost", "M"))["warnings"]
    assert "'clearance'" in warning and "'item-1'" in warning
