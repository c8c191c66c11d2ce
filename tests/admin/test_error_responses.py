"""Every error of the admin listener has a JSON body, and a status that says whether to repeat the request."""

import asyncio

import aiohttp
import pytest

from fixtures.admin import create_headers
from fixtures.aggregation import cancel_task
from splitrank.admin.api import run_admin_listener
from splitrank.admin.operator import open_operator
from splitrank.admin.routes import RouteTable
from splitrank.catalog.blobs import MissingBlobError
from splitrank.cluster.launcher import LocalCluster
from splitrank.store.interface import CorruptRecordError


@pytest.mark.parametrize(
    ("query", "error", "expected_status", "expected_text"),
    [
        pytest.param("x" * 9000, None, 400, "at most 8,190 bytes", id="long_url"),
        ("", MissingBlobError("the blob was deleted"), 503, "the blob was deleted"),
        ("", CorruptRecordError("the record is corrupt"), 500, "the record is corrupt"),
        ("", OSError("the disk is full"), 500, "see the node's log"),
    ],
)
async def test_error_has_a_json_body(tmp_path, caplog, query, error, expected_status, expected_text):
    cluster, routes, is_listening = LocalCluster.create(tmp_path), RouteTable(None), asyncio.Event()

    @routes.add("GET", "/")
    async def raise_error() -> None:
        raise error

    async with open_operator(cluster.config) as operator:
        listener = asyncio.create_task(run_admin_listener(operator, routes, is_listening.set))
        await is_listening.wait()
        headers = create_headers(cluster.secret_files.admin_credential.read_text())
        async with aiohttp.request(
            "GET", f"{cluster.config.admin_url}/?{query}", headers=headers
        ) as response:
            assert response.status == expected_status
            assert expected_text in (await response.json())["error"]
        await cancel_task(listener)
    assert ("Traceback" in caplog.text) == isinstance(error, OSError)
