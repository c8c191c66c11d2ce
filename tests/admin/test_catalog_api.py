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
