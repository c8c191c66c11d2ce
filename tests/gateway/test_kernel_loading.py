"""A node whose kernels are not compiled yet. The test holds the cache's lock, as a compiling process does."""

import fcntl
import shutil

import pytest

from fixtures.catalog import create_items
from fixtures.http_client import HttpConnection
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.compilation.cache import DIRECTORY_VARIABLE, list_directories
from splitrank.compilation.entry_points import load_kernels
from splitrank.gateway.worker import SERVE_INTERPRETED_VARIABLE
from splitrank.membership.probes import NodeState, probe_gateway
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message


@pytest.mark.slow
@pytest.mark.parametrize("serves_interpreted", [False, True])
async def test_readiness_tells_whether_the_kernels_are_compiled(tmp_path, monkeypatch, serves_interpreted):
    load_kernels()
    compiled_paths = [path for directory in list_directories() for path in directory.glob("[0-9a-f]*")]
    (cache := tmp_path / "kernels").mkdir(0o700)
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(cache))
    monkeypatch.setenv(SERVE_INTERPRETED_VARIABLE, "1" * serves_interpreted)
    with (cache / ".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        async with (
            LocalCluster.create(tmp_path / "cluster") as cluster,
            open_operator(cluster.config) as operator,
        ):

            async def send_request(path, body=b""):
                connection = await HttpConnection.open(cluster.config.address.gateway_port, None)
                try:
                    return await connection.send_request(path, body, "POST" if body else "GET")
                finally:
                    connection.close()

            async def is_compiled():
                return (await send_request("/readyz")).body == b"ok\n"

            await operator.import_catalog(create_items(20))
            await (cluster.wait_until_ready() if serves_interpreted else cluster.wait_until_listening())
            sync = encode_message(SyncRequest(token=parse_token(operator.issue_token("phone"))))
            readiness, answer = await send_request("/readyz"), await send_request(SYNC_PATH, sync)
            assert readiness.status == answer.status == (200 if serves_interpreted else 503)
            assert (b"are interpreted" if serves_interpreted else b"is compiling") in readiness.body
            health = await probe_gateway(cluster.config, cluster.config.address)
            assert health.state is (NodeState.READY if serves_interpreted else NodeState.STARTING)

            for path in compiled_paths:
                shutil.copy(path, cache)
            lock.close()
            await wait_until(is_compiled)
            assert (await send_request(SYNC_PATH, sync)).status == 200
