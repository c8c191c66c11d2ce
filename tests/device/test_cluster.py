"""The SDK as an app uses it, on its background thread, against a real node over TLS."""

import asyncio
import contextlib
import signal

import pytest

from fixtures.cluster import run_cluster
from fixtures.scripted_gateway import RecordingObserver
from fixtures.waiting import wait_until
from splitrank.device import (
    BackgroundRunner,
    Device,
    DeviceOptions,
    MemoryStorage,
    SqliteStorage,
    create_tls_context,
)
from splitrank.device.connection import DatagramSocket
from splitrank.device.runner import ClientRunner
from splitrank.device.scheduler import Route
from splitrank.device.transport import Transport
from splitrank.protocol.messages import Outcome, OutcomeStatus
from splitrank.versions.audit import audit_version

pytestmark = pytest.mark.slow


async def test_upload_is_counted_and_the_feed_outlives_the_server(tmp_path):
    observer = RecordingObserver()
    async with run_cluster(tmp_path / "cluster", settings={"gateway": {"tls_enabled": True}}) as (
        cluster,
        operator,
    ):
        tls_context = create_tls_context(cluster.secret_files.ca_certificate)
        arguments = {
            "gateways": cluster.gateways,
            "token": operator.issue_token("phone"),
            "storage": SqliteStorage(tmp_path / "device.db"),
            "has_consent": True,
            "options": DeviceOptions(observer=observer),
        }
        device = Device(**arguments)
        with BackgroundRunner(device, tls_context, drain_timeout_seconds=120):
            device.start_session()
            assert await asyncio.to_thread(device.wait_for_slate, 120)
            device.record_tap(device.get_next_tiles(4)[0])
            device.end_session()
            await wait_until(
                lambda: device.allow_background_upload() or device.client.uploader.queue.receipts
            )
        version = (await operator.publish()).model.version
        device = Device(**arguments)
        with BackgroundRunner(device, tls_context):
            await wait_until(
                lambda: device.request_sync() or (observer.outcomes and device.model_version == version)
            )
        assert list(observer.outcomes.values()) == [Outcome(OutcomeStatus.COUNTED, version)]
        assert (await audit_version(operator.stores, version)).counted_upload_count == 1
    device = Device(**arguments)
    with BackgroundRunner(device, tls_context):
        device.start_session()
        assert {(tile.is_reranked, tile.model_version) for tile in device.get_next_tiles(4)} == {
            (True, version)
        }


async def test_datagrams_survive_a_suspended_gateway_and_give_way_to_https_where_udp_is_blocked(tmp_path):
    answered, network = [], {"name": "home", "blocks_udp": False}

    class FilteredSocket(DatagramSocket):
        async def connect(self):
            await super().connect()
            return network["name"]

        def send(self, datagram):
            if not network["blocks_udp"]:
                super().send(datagram)

    class RecordingTransport(Transport):
        async def send(self, request, on_progress):
            response = await super().send(request, on_progress)
            answered.append(request)
            return response

    async def sync_once():
        device.request_sync()
        await runner.wait_until_idle()
        return answered.pop()

    async def sync_by_datagram():
        return (await sync_once()).datagram

    settings = {"gateway": {"hedge_delay_ms": 2000}}  # On a busy machine, a probe must not win by chance.
    async with run_cluster(tmp_path, node_count=3, settings=settings) as (cluster, operator):
        device = Device(gateways=cluster.gateways, token=operator.issue_token("a"), storage=MemoryStorage())
        runner = ClientRunner(device.client, RecordingTransport(create_socket=FilteredSocket))
        with contextlib.closing(runner):
            await wait_until(sync_by_datagram)
            suspended_url = device.client.gateways.ordered[0].url
            node = cluster.nodes[cluster.gateway_urls.index(suspended_url)]
            node.send_signal(signal.SIGSTOP)
            try:
                request = await sync_once()
            finally:
                node.send_signal(signal.SIGCONT)
            assert request.datagram and request.gateways[0].url != suspended_url
            network.update(name="office", blocks_udp=True)
            assert [(await sync_once()).attempt.route for _ in range(2)] == [Route.PROBE, Route.HTTPS]
