import asyncio

import aiohttp
import pytest

from fixtures.admin import create_headers
from fixtures.virtual_shop import open_shop
from splitrank.environment import get_unix_time
from splitrank.environment.virtual.process import VirtualProcess
from splitrank.environment.virtual.runner import get_current_process
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenVerifier
from splitrank.runtime.secrets import load_token_keys
from splitrank.simulation.virtual.machines import get_node_host


@pytest.mark.virtual_time
async def test_node_that_starts_alone_with_a_wrong_clock_issues_no_expired_token(tmp_path):
    async with open_shop(tmp_path) as shop:
        node, files, bodies = shop.nodes[0], shop.faults.cluster.secret_files, []
        for each in shop.nodes:
            await each.kill()
        get_node_host(node).clock_skew_seconds -= 31 * 86400
        await node.start()
        await asyncio.sleep(10)

        async def request_token():
            headers = create_headers(files.admin_credential.read_text())
            url = f"{node.config.admin_url}/v1/tokens"
            async with aiohttp.request("POST", url, json={"device": "phone"}, headers=headers) as response:
                bodies.append((response.status, await response.json()))

        backend = VirtualProcess(get_current_process().table, get_node_host(node), "backend")
        await backend.start_program(request_token).wait_for_exit()
        [(status, body)] = bodies
        assert status == 200
        verifier = TokenVerifier(load_token_keys(files.token_keys))
        verifier.verify_token(parse_token(body["token"]), get_unix_time())
