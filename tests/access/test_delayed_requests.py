import asyncio
import contextlib

import pytest

from fixtures.admin import serve_api
from fixtures.aggregation import cancel_task
from fixtures.cluster import create_items
from fixtures.waiting import wait_until
from splitrank.admin.api import run_admin_listener
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster

REQUESTS = [
    ("/v1/credentials", b'{"name": "successor", "scopes": ["credentials"]}'),
    ("/v1/tokens", b'{"device": "phone"}'),
    ("/v1/catalog/changes", b'{"removed_item_ids": ["item-1"]}'),
]


@pytest.fixture
async def operator(tmp_path):
    cluster = LocalCluster.create(tmp_path)  # It reserves the ports while it exists.
    async with open_operator(cluster.config) as operator:
        await operator.import_catalog(create_items())
        yield operator


@pytest.fixture
async def client(operator):
    async with serve_api(operator) as client:
        yield client


async def send_head(client, path, body):
    reader, writer = await asyncio.open_connection(client.host, client.port)
    writer.write(
        f"POST {path} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\nExpect: 100-continue\r\n"
        f"Authorization: {client.session.headers['Authorization']}\r\n\r\n".encode()
    )
    await reader.readuntil(b"\r\n\r\n")
    return reader, writer


@pytest.mark.parametrize(("path", "body"), REQUESTS)
async def test_body_that_follows_the_revocation_is_refused(client, path, body):
    assert (await client.post("/v1/tokens", json={"device": "phone"})).ok
    reader, writer = await send_head(client, path, body)
    assert (await client.delete("/v1/credentials/admin")).status == 204
    await client.delete("/v1/credentials/admin")  # This listener reads revocations only for a command.
    writer.write(body)
    assert b" 401 " in await reader.readline()
    writer.close()


@pytest.mark.parametrize(("path", "body"), REQUESTS)
async def test_stalled_body_times_out(client, path, body, monkeypatch):
    monkeypatch.setattr("splitrank.runtime.request_timeouts.BODY_TIMEOUT_SECONDS", 0.1)
    reader, writer = await send_head(client, path, body)
    assert b" 408 " in await asyncio.wait_for(reader.readline(), 10)
    writer.close()


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("PUT", "/v1/campaigns/sale", {"item_ids": ["item-1"]}),
        ("PATCH", "/v1/switches", {"is_training_enabled": False}),
        ("POST", "/v1/catalog/recalls", {"item_ids": ["item-1"]}),
        ("POST", "/v1/rollback", {"version": 1}),
        ("PUT", "/v1/catalog/related-items", {"related_items": {"item-1": ["item-2"]}}),
        ("POST", "/v1/catalog/changes", {"removed_item_ids": ["item-1"]}),
    ],
)
async def test_command_in_progress_commits_nothing_after_the_revocation(
    operator, client, monkeypatch, method, path, body
):
    store, has_started, may_continue = operator.stores.control, asyncio.Event(), asyncio.Event()
    await operator.apply_catalog_changes(removed_item_ids=["item-9"])
    start_command, record_command = operator.start_command, operator.change_log.record_command

    async def pause_once():
        if not has_started.is_set():
            has_started.set()
            await may_continue.wait()

    @contextlib.asynccontextmanager
    async def pause_in_command(*arguments):
        async with record_command(*arguments):
            await pause_once()
            yield

    async def pause_before_change():
        await pause_once()
        return await start_command()

    async def read_records():
        keys = ("catalog/head", "settings/feed", "membership/controls", "versions/latest")
        return [await store.get_value(key) for key in keys]

    if path.endswith("/changes"):
        monkeypatch.setattr(operator, "start_command", pause_before_change)
    else:
        monkeypatch.setattr(operator.change_log, "record_command", pause_in_command)
    expected_records = await read_records()
    response = asyncio.ensure_future(client.request(method, path, json=body))
    await has_started.wait()
    assert (await client.delete("/v1/credentials/admin")).status == 204
    await client.delete("/v1/credentials/admin")
    may_continue.set()
    assert (await response).status == 401
    assert await read_records() == expected_records
    assert not await store.get_value("catalog/leases/commit")


async def test_stalled_head_times_out(operator, monkeypatch):
    monkeypatch.setattr("splitrank.admin.api.HEAD_TIMEOUT_SECONDS", 0.2)
    listener = asyncio.create_task(run_admin_listener(operator, []))

    async def connect():
        with contextlib.suppress(ConnectionRefusedError):
            return await asyncio.open_connection("127.0.0.1", operator.config.address.admin_port)

    reader, writer = await wait_until(connect)
    writer.write(b"GET /metrics HTTP/1.1\r\nHost:")
    assert await asyncio.wait_for(reader.read(), 10) == b""
    writer.close()
    await cancel_task(listener)
