import asyncio
import re
import ssl
from pathlib import Path

import aiohttp
import pytest

from fixtures.admin import serve_api
from fixtures.cluster import create_items, run_cluster
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.admin.routes import MAX_BODY_BYTES
from splitrank.catalog.head import COMMIT_LEASE_KEY
from splitrank.cluster.launcher import LocalCluster
from splitrank.device import BackgroundRunner, Device, MemoryStorage
from splitrank.store.fencing import start_incarnation
from splitrank.store.leases import hold_lease

pytestmark = pytest.mark.slow


def open_session(cluster):
    credential = cluster.secret_files.admin_credential.read_text()
    return aiohttp.ClientSession(cluster.config.admin_url, headers={"Authorization": f"Bearer {credential}"})


async def get_ready_status(session):
    try:
        status = await (await session.get("/v1/status")).json()
    except aiohttp.ClientConnectionError:
        return None
    return status if status["nodes"][0]["state"] == "ready" else None


async def test_backend_changes_the_catalog_and_issues_tokens(tmp_path):
    async with run_cluster(tmp_path) as (cluster, _), open_session(cluster) as session:
        await wait_until(lambda: get_ready_status(session))
        changes = {"upserts": [{"item_id": "new", "title": "New"}], "removed_item_ids": ["item-1", "item-2"]}
        revision = (await (await session.post("/v1/catalog/changes", json=changes)).json())["revision"]
        for body, cause in [
            (b"{", "invalid request body"),
            (b'{"upsert": []}', "unknown field"),
            (b'{"upserts": [{"item_id": "a"}, {"item_id": "b", "price": "cheap"}]}', "price"),
            (b'{"upserts": ' + b"[" * 100_000, "invalid request body"),
        ]:
            response = await session.post("/v1/catalog/changes", data=body)
            assert response.status == 400 and cause in (await response.json())["error"]
        response = await session.post("/v1/catalog/changes", data=bytes(MAX_BODY_BYTES + 1))
        assert response.status == 413
        catalog = (await get_ready_status(session))["catalog"]
        assert (catalog["item_count"], catalog["revision"]) == (399, revision)

        sale = {"item_id": "new", "sale_price": "4.00", "offers": {"DE": {"available": False}}}
        await session.post("/v1/catalog/changes", json={"upserts": [sale]})
        stored = await (await session.get("/v1/catalog/items?item_id=new&item_id=item-1")).json()
        assert stored == {"items": [sale | {"title": "New"}]}
        for path, body, expected_count in [
            ("orders", {"orders": [{"user_id": "a", "item_ids": ["new", "item-3"]}]}, 2),
            ("related-items", {"related_items": {"new": ["item-4"]}}, 1),
        ]:
            counts = await (await session.put(f"/v1/catalog/{path}", json=body)).json()
            assert counts["item_count"] == expected_count

        token = (await (await session.post("/v1/tokens", json={"device": "phone"})).json())["token"]
        device = Device(gateways=cluster.gateway_urls, token=token, storage=MemoryStorage())
        with BackgroundRunner(device):
            device.start_session()
            assert await asyncio.to_thread(device.wait_for_slate, 60)

        async def has_reported_sync():
            return (await get_ready_status(session))["nodes"][0]["report"]["sync_rates"]

        await wait_until(has_reported_sync)
        assert token not in cluster.nodes[0].log_path.read_text()


async def test_excess_upserts_get_429_while_removals_are_accepted(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.admin.catalog_api.MAX_PENDING_REQUEST_COUNT", 3)
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items())
        async with serve_api(operator) as client:

            def send_changes(**body):
                return asyncio.ensure_future(client.post("/v1/catalog/changes", json=body))

            async with hold_lease(operator.stores.control, COMMIT_LEASE_KEY):
                requests = [send_changes(upserts=[{"item_id": "item-1", "price": "1.23"}]) for _ in range(4)]
                assert (await next(asyncio.as_completed(requests))).headers["Retry-After"] == "1"
                removal = send_changes(removed_item_ids=["item-2"])
                await asyncio.wait([removal], timeout=0.2)
            assert sorted(each.status for each in await asyncio.gather(*requests)) == [200, 200, 200, 429]
            assert (await removal).status == 200


async def test_every_endpoint_requires_the_credential(tmp_path):
    async with run_cluster(tmp_path, settings={"admin_listen_host": "0.0.0.0"}) as (cluster, _):
        credential = cluster.secret_files.admin_credential.read_text()
        context = ssl.create_default_context(cafile=cluster.secret_files.ca_certificate)
        assert cluster.config.admin_url.startswith("https://")
        connector = aiohttp.TCPConnector(ssl=context)
        async with aiohttp.ClientSession(cluster.config.admin_url, connector=connector) as session:

            async def get_status_code(method, path, authorization):
                try:
                    return (
                        await session.request(method, path, headers={"Authorization": authorization})
                    ).status
                except aiohttp.ClientConnectionError:
                    return None

            basic = aiohttp.encode_basic_auth("anyone", credential)
            assert await wait_until(lambda: get_status_code("GET", "/", basic)) == 200
            assert await get_status_code("POST", "/v1/tokens", basic) == 401
            for path in ("/", "/metrics", "/v1/status", "/v1/tokens"):
                for authorization in ("", "Bearer ", "Bearer wrong", "Basic !", "Bearer é"):
                    assert await get_status_code("GET", path, authorization) == 401


async def test_alert_rules_use_exported_metrics(tmp_path):
    rules_path = Path(__file__).parents[2] / "deploy" / "prometheus-alerts.yml"
    expected_names = set(re.findall(r"splitrank_\w+", rules_path.read_text()))
    async with run_cluster(tmp_path) as (cluster, operator), open_session(cluster) as session:
        await wait_until(lambda: get_ready_status(session))
        for token in (operator.issue_token("phone"), "A" * 168):
            device = Device(gateways=cluster.gateway_urls, token=token, storage=MemoryStorage())
            with BackgroundRunner(device):
                device.start_session()
                await asyncio.to_thread(device.wait_for_slate, 2)

        async def has_all_metrics():
            text = await (await session.get("/metrics")).text()
            return expected_names <= set(re.findall(r"^splitrank_\w+", text, re.MULTILINE))

        assert len(expected_names) > 5 and await wait_until(has_all_metrics)


async def test_change_during_a_restore_gets_the_status_that_asks_for_a_retry(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await start_incarnation(operator.stores, {})
        async with serve_api(operator) as client:
            response = await client.post("/v1/catalog/changes", json={"removed_item_ids": ["item-1"]})
            assert response.status == 503 and "restore" in (await response.json())["error"]
