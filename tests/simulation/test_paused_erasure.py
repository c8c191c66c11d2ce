"""A node that was paused during an erasure lets no upload of that device into the log."""

import asyncio
import contextlib

import pytest

from fixtures.http_client import HttpConnection
from fixtures.virtual_shop import open_shop
from splitrank.aggregation.log import ShardLog
from splitrank.protocol.messages import UPLOADS_PATH, UploadKind, UploadRequest
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.simulation.server_faults.procedures import retry_while_unavailable

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]

DEVICES = [f"erased-{index}" for index in range(8)]


async def test_upload_that_waited_in_a_paused_node_is_refused(tmp_path):
    async def send_upload(device):
        request = UploadRequest(
            parse_token(operator.issue_token(device)), bytes(16), 1, UploadKind.DELTA, b"\1"
        )
        connection = HttpConnection(*await asyncio.open_connection(address.host, address.gateway_port))
        with contextlib.closing(connection):
            response = await connection.send_request(UPLOADS_PATH, encode_message(request))
        return None if response.status == 200 else response.refusal.code

    async with open_shop(tmp_path) as shop:
        operator, address = shop.operator, shop.nodes[0].config.address
        assert await send_upload("other") is None
        async with shop.faults.machines[0].keep_paused():
            uploads = asyncio.gather(*map(send_upload, DEVICES))
            await retry_while_unavailable(lambda: operator.erase_devices(DEVICES))
            assert not uploads.done()
        assert None not in await uploads
        await asyncio.sleep(5)
        assert set(await asyncio.gather(*map(send_upload, DEVICES))) == {RefusalCode.RATE_LIMITED}
        logs = [ShardLog(operator.stores, shard) for shard in range(operator.config.aggregation.shard_count)]
        assert sum([(await log.read_head()).upload_count for log in logs]) == 1
