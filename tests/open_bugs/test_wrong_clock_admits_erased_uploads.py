import asyncio

import pytest

from fixtures.cluster import create_items
from fixtures.http_client import HttpConnection
from fixtures.node_commands import offset_node_clock, run_node_command
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.protocol.messages import UPLOADS_PATH, UploadKind, UploadRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message

CLOCK_OFFSET_SECONDS = 2 * 86400
DEVICES = [f"phone-{index}" for index in range(24)]  # Each shard has some.


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an aggregator ends an erasure's refusal by its own clock"
)
async def test_erased_devices_cannot_upload_while_one_of_three_clocks_is_ahead(tmp_path):
    cluster = LocalCluster.create(tmp_path, node_count=3)
    offset_node_clock(cluster.nodes[1], CLOCK_OFFSET_SECONDS)
    async with cluster, open_operator(cluster.config) as operator:
        await operator.import_catalog(create_items())
        await cluster.wait_until_ready()
        await run_node_command(cluster.nodes[0], "device", "erase", *DEVICES, "--days", 1)

        async def send_upload(device):
            """Return None if the upload must be repeated."""
            token = parse_token(operator.issue_token(device))
            body = encode_message(UploadRequest(token, bytes(range(16)), 1, UploadKind.DELTA, b"\x03"))
            connection = await HttpConnection.open(cluster.config.address.gateway_port)
            response = await connection.send_request(UPLOADS_PATH, body)
            connection.close()
            answer = "acknowledged" if response.status == 200 else str(response.refusal.code)
            return None if answer in ("unavailable", "overloaded") else answer

        answers = await asyncio.gather(*(wait_until(lambda each=each: send_upload(each)) for each in DEVICES))

    assert set(answers) == {"rate_limited"}
