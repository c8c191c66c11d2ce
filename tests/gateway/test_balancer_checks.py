"""A load balancer prefers the nodes that have every recall, and keeps the others while there is none."""

import asyncio
import contextlib
import os
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest
from aiohttp import web

from fixtures.http_client import HttpConnection
from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.config.node import NodeAddress
from splitrank.environment.virtual.runner import get_current_process
from splitrank.gateway.freshness import READ_TIMEOUT_SECONDS
from splitrank.runtime.secrets import SecretFiles
from splitrank.simulation.virtual.machines import get_node_host

_SCRIPT_PATH = Path(__file__).parents[2] / "deploy/nginx-check-nodes"


async def fetch_states(nodes):
    """Return the first word of each node's `/readyz`, which must succeed."""
    states = []
    for address in (each.config.address for each in nodes):
        connection = HttpConnection(*await asyncio.open_connection(address.host, address.health_port))
        with contextlib.closing(connection):
            response = await connection.send_request("/readyz", method="GET")
        assert response.status == 200
        states.append(response.body.decode().split(",")[0].strip())
    return states


@pytest.mark.virtual_time
@pytest.mark.parametrize("isolated_indexes", [[2], [3], [2, 3]])
async def test_idle_node_reports_its_isolation_before_it_refuses_a_sync(tmp_path, isolated_indexes):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        shop.cut_off([shop.nodes[index] for index in isolated_indexes])
        await asyncio.sleep(READ_TIMEOUT_SECONDS)
        expected = ["isolated" if index in isolated_indexes else "ok" for index in range(4)]
        assert await fetch_states(shop.nodes) == expected
        get_current_process().network.block_counts.clear()
        await asyncio.sleep(10)
        assert await fetch_states(shop.nodes) == ["ok"] * 4


@pytest.mark.virtual_time
@pytest.mark.parametrize("lost_index", range(3))
async def test_loss_of_one_store_node_isolates_no_other_node(tmp_path, lost_index):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        get_node_host(lost_node := shop.nodes[lost_index]).is_connected = False
        for _ in range(30):
            await asyncio.sleep(0.2)
            assert await fetch_states(each for each in shop.nodes if each is not lost_node) == ["ok"] * 3


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not on PATH")
@pytest.mark.parametrize(
    ("bodies", "expected_indexes"),
    [
        (["ok\n", "isolated\n", "ok, but slow\n", None], [0, 2]),
        (["isolated\n", None, "isolated, but slow\n"], [0, 2]),
        ([None, None], [0, 1]),
    ],
)
async def test_script_lists_current_nodes_or_else_ready_ones_or_else_all(tmp_path, bodies, expected_indexes):
    """A node whose body is None fails its check."""
    write_node_secrets(generate_cluster_secrets(), NodeAddress(name="node", host="127.0.0.1"), tmp_path)
    files, context = SecretFiles(tmp_path), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(files.gateway_certificate, files.gateway_key)
    nodes, servers_path = [], tmp_path / "servers.conf"
    async with contextlib.AsyncExitStack() as stack:
        for body in bodies:

            async def answer_check(request, body=body):
                return web.Response(status=200 if body else 503, text=body or "ok")

            await (runner := web.ServerRunner(web.Server(answer_check))).setup()
            stack.push_async_callback(runner.cleanup)
            await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
            nodes.append(f"127.0.0.1:{runner.addresses[0][1] - 1}")
        environment = os.environ | {"SERVERS_PATH": str(servers_path), "RELOAD_COMMAND": "true"}
        checker = stack.enter_context(subprocess.Popen([_SCRIPT_PATH, *nodes], env=environment))
        stack.callback(checker.terminate)
        expected_lines = {f"server {nodes[index]};" for index in expected_indexes}
        await wait_until(
            lambda: servers_path.exists() and {*servers_path.read_text().splitlines()} == expected_lines, 60
        )
