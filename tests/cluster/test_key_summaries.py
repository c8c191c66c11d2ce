"""A gateway node that cannot get rotated token keys serves no device with the retired one."""

import contextlib
import itertools
import uuid
from pathlib import Path

import aiohttp
import msgspec
import pytest

from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.cluster.key_rotation import activate_key, add_key, retire_keys
from splitrank.cluster.key_summaries import KeySummary, encode_key_summary
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, issue_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles, load_token_keys


@pytest.mark.parametrize("key_id", [1, 255])
def test_only_a_missed_activation_or_retirement_supersedes_keys(key_id: int) -> None:
    stages = [TokenKeys(key_id, {key_id: bytes(32)})]
    for step in (add_key, activate_key, retire_keys):
        stages.append(step(stages[-1]))
    superseded = {
        (own_index, store_index)
        for (own_index, own_keys), (store_index, store_keys) in itertools.product(enumerate(stages), repeat=2)
        if msgspec.json.decode(encode_key_summary(store_keys), type=KeySummary).supersedes_keys(own_keys)
    }
    assert superseded == {(0, 2), (0, 3), (1, 3), (2, 3)}


@pytest.mark.slow
async def test_gateway_node_refuses_devices_after_a_rotation_on_a_restarted_node(
    tmp_path: Path,
) -> None:
    async with run_cluster(tmp_path, node_count=3) as (cluster, _), aiohttp.ClientSession() as session:
        await (gateway_node := await cluster.add_gateway_node()).start()
        old_keys = load_token_keys(cluster.secret_files.token_keys)
        new_keys = retire_keys(activate_key(add_key(old_keys)))

        async def has_status(token_keys: TokenKeys, expected: int, token: str = "") -> bool:
            request = SyncRequest(token=parse_token(token or issue_token(token_keys, str(uuid.uuid4()))))
            url = f"http://127.0.0.1:{gateway_node.config.address.gateway_port}{SYNC_PATH}"
            with contextlib.suppress(aiohttp.ClientError):
                async with session.post(url, data=encode_message(request)) as response:
                    return response.status == expected
            return False

        await wait_until(lambda: has_status(old_keys, 200))
        for node in cluster.store_nodes:
            await node.kill()
        for node in cluster.store_nodes:
            path = SecretFiles(node.config.secrets_directory).token_keys
            write_atomically(path, msgspec.json.encode(new_keys))
        first_node, *other_nodes = cluster.store_nodes
        await first_node.start()
        # An isolated node also redirects the old key with 503, and answers it after a few attempts.
        await wait_until(lambda: has_status(new_keys, 503))
        token = issue_token(old_keys, "phone")
        for _ in range(10):
            assert await has_status(old_keys, 503, token)
        for node in other_nodes:
            await node.start()
        await wait_until(lambda: has_status(new_keys, 200))
        assert await has_status(old_keys, 401)
