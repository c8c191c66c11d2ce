import asyncio
import contextlib

import pytest

from fixtures.http_client import HttpConnection
from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.membership.probes import NodeState
from splitrank.protocol.messages import UPLOADS_PATH, OutcomeStatus, UploadKind, UploadRequest, UploadResponse
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles


@pytest.mark.virtual_time
@pytest.mark.parametrize("damage", ["both halves", "before the upgrade"])
async def test_corrupt_key_of_a_single_node_makes_no_receipt_invalid(tmp_path, damage):
    async with open_shop(tmp_path, node_count=1) as shop:
        [node], token = shop.nodes, parse_token(shop.operator.issue_token("phone"))
        address = node.config.address
        connection = HttpConnection(*await asyncio.open_connection(address.host, address.gateway_port))
        with contextlib.closing(connection):
            request = UploadRequest(token, bytes(16), 1, UploadKind.DELTA, b"\1")
            response = await connection.send_request(UPLOADS_PATH, encode_message(request))
        receipts = (decode_response(response.body, UploadResponse).receipt,)
        await node.kill()
        key = bytearray((path := SecretFiles(node.config.secrets_directory).receipt_key).read_bytes())
        key[0] ^= 1
        if damage == "both halves":
            key[-1] ^= 1
        else:
            (node.config.data_directory / "receipt-key-digests").unlink()
        write_atomically(path, bytes(key))
        await node.start()

        async def is_judged():
            with contextlib.suppress(ConnectionRefusedError):
                response = await shop.post_sync(node, shop.encode_sync("phone", receipts=receipts), "")
                if response.status == 200:
                    [outcome] = decode_sync_body(response.body).response.outcomes
                    assert outcome.status != OutcomeStatus.INVALID_RECEIPT
                    return True
            return (await shop.operator.get_status()).nodes[0].state is NodeState.FAILING

        await wait_until(is_judged)
