"""A cluster that cannot become ready says why, without waiting for a timeout."""

import asyncio
import contextlib
import signal
import socket

import aiohttp
import psutil
import pytest

from fixtures.cluster import create_items, run_cluster
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.catalog.head import HEAD_KEY
from splitrank.cluster.children import get_metrics_directory
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.store.etcd import read_internal_keys

pytestmark = pytest.mark.slow


async def test_exit_of_a_later_node_ends_the_wait_for_the_first(tmp_path):
    cluster = LocalCluster.create(tmp_path, node_count=3)
    with socket.create_server(("127.0.0.1", cluster.nodes[2].config.address.aggregator_port)):
        try:
            for node in cluster.nodes[::2]:
                await node.start()
            with pytest.raises(SplitRankError, match=r"node-3 exited.*cannot listen"):
                await cluster.wait_until_ready(timeout=60)
        finally:
            await cluster.__aexit__()


@pytest.mark.parametrize("key", [LATEST_KEY, HEAD_KEY])
async def test_undecodable_record_is_named_by_status_log_and_readiness(tmp_path, key):
    cluster, message = LocalCluster.create(tmp_path), "cannot read the format of the store's"
    async with open_operator(cluster.config) as operator:
        await operator.import_catalog(create_items(40))
        store = operator.stores.control
        await store.commit(expected={}, puts={key: (await store.get_value(key))[:1] + b"\x91\x01"})
        with pytest.raises(SplitRankError, match=message):
            await operator.get_status()
    async with cluster, aiohttp.ClientSession() as session:
        with pytest.raises(SplitRankError, match=message):
            await cluster.wait_until_ready()

        async def has_message():
            request = session.get(f"{cluster.gateway_urls[0]}/readyz")
            (response,) = await asyncio.gather(request, return_exceptions=True)
            return not isinstance(response, Exception) and message.encode() in await response.read()

        await wait_until(has_message)
    assert message in cluster.nodes[0].log_path.read_text()


async def test_exit_keeps_the_files_of_a_node_that_another_command_now_runs(tmp_path):
    async with run_cluster(tmp_path) as (cluster, _):
        cluster.nodes[0].process.terminate()
        await cluster.nodes[0].process.wait()
        async with LocalCluster(tmp_path) as other_cluster:
            await other_cluster.wait_until_ready()
            await cluster.stop()
            assert (get_metrics_directory(cluster.config) / "store.sock").exists()


async def test_second_stop_request_does_not_interrupt_a_graceful_stop(tmp_path):
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator):
        node = cluster.nodes[2]
        children = psutil.Process(node.process.pid).children()
        node.process.send_signal(signal.SIGTERM)
        await wait_until(lambda: not all(child.is_running() for child in children))
        with contextlib.suppress(ProcessLookupError):
            node.process.send_signal(signal.SIGINT)
        await node.process.wait()

        async def is_stop_announced():
            _, (_, keys) = await operator.stores.control.client.call_any_member(read_internal_keys)
            return b"splitrank-internal/stop/node-3" in keys

        await wait_until(is_stop_announced)
