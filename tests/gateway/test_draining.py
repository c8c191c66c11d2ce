import contextlib
import signal

import pytest

from fixtures.cluster import run_cluster
from fixtures.http_client import HttpConnection
from fixtures.waiting import wait_until
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.simulation.harness.resources import get_process_role


@pytest.mark.slow
async def test_sigusr1_makes_a_worker_send_devices_elsewhere_while_it_keeps_serving(tmp_path):
    async with run_cluster(tmp_path, settings={"gateway": {"worker_count": 1}}) as (cluster, operator):
        port = cluster.config.address.gateway_port
        request = encode_message(SyncRequest(token=parse_token(operator.issue_token("device"))))

        async def send_request(*arguments):
            with contextlib.closing(await HttpConnection.open(port)) as connection:
                return await connection.send_request(*arguments)

        async def get_readiness_refusal():
            response = await send_request("/readyz", b"", "GET")
            return response.status != 200 and response.refusal

        with contextlib.closing(await HttpConnection.open(port)) as kept_connection:
            response = await kept_connection.send_request(SYNC_PATH, request)
            assert "connection" not in response.headers and decode_sync_body(response.body).response.gateways
            processes = {get_process_role(process): process for process in cluster.nodes[0].list_processes()}
            processes["gateway"].send_signal(signal.SIGUSR1)
            assert "draining" in (await wait_until(get_readiness_refusal)).message
            for send in (kept_connection.send_request, send_request):
                response = await send(SYNC_PATH, request)
                message, _, groups = decode_sync_body(response.body)
                assert response.headers["connection"] == "close" and not message.gateways
                assert message.is_draining
                assert sum(group.row_count for group in groups) >= 300
            assert await kept_connection.read_until_closed() == b""
        assert (await send_request("/healthz", b"", "GET")).status == 200
