import asyncio

import pytest

from fixtures.admin import serve_api
from fixtures.cluster import create_items
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster

REQUESTS = [
    ("/v1/credentials", b'{"name": "successor", "scopes": ["credentials"]}'),
    ("/v1/tokens", b'{"device": "phone"}'),
    ("/v1/catalog/changes", b'{"removed_item_ids": ["item-1"]}'),
]


@pytest.fixture
async def client(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items())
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
