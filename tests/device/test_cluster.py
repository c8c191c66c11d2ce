"""The SDK as an app uses it, on its background thread, against a real node over TLS."""

import asyncio

import pytest

from fixtures.cluster import run_cluster
from fixtures.scripted_gateway import RecordingObserver
from fixtures.waiting import wait_until
from splitrank.device import BackgroundRunner, Device, DeviceOptions, SqliteStorage, create_tls_context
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
