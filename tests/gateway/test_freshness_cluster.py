"""The lease with real processes, TLS and etcd. test_freshness.py has the other cases, in virtual time."""

import asyncio
import contextlib
import itertools
import ssl

import pytest

from fixtures.cluster import run_cluster
from fixtures.http_client import HttpConnection
from fixtures.processes import suspend_process
from fixtures.waiting import wait_until
from splitrank.catalog.head import read_head
from splitrank.gateway.freshness import LEASE_SECONDS
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.simulation.harness.resources import get_process_role


@contextlib.contextmanager
def pause_processes(nodes, roles):
    processes = [each for node in nodes for each in node.list_processes() if get_process_role(each) in roles]
    for process in processes:
        suspend_process(process)
    try:
        yield
    finally:
        for process in processes:
            process.resume()


@pytest.mark.slow
async def test_paused_follower_serves_no_recall_and_a_paused_store_stops_no_feed(tmp_path):
    settings, device_numbers = {"gateway": {"tls_enabled": True}}, itertools.count()
    async with run_cluster(tmp_path, node_count=3, settings=settings) as (cluster, operator):
        node, context = (
            cluster.nodes[2],
            ssl.create_default_context(cafile=cluster.secret_files.ca_certificate),
        )

        async def fetch_revision():
            """Return None if a new device's first sync is refused."""
            token = parse_token(operator.issue_token(f"device-{next(device_numbers)}"))
            request = encode_message(SyncRequest(token=token))
            port = node.config.address.gateway_port
            with contextlib.closing(await HttpConnection.open(port, context)) as connection:
                response = await connection.send_request(SYNC_PATH, request)
            return (
                decode_sync_body(response.body).response.catalog_revision if response.status == 200 else None
            )

        with pause_processes([node], ("supervisor", "follower")):
            await operator.set_recalls(["item-0"], is_recalled=True)
            revision = (await read_head(operator.stores.control)).withdrawal_revision
            await asyncio.sleep(LEASE_SECONDS)
            assert await fetch_revision() is None
        assert await wait_until(fetch_revision) >= revision
        with pause_processes(cluster.nodes, ("supervisor", "etcd")):
            await asyncio.sleep(3 * LEASE_SECONDS)
            assert await wait_until(fetch_revision) >= revision
