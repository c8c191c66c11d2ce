"""The quality signal of published versions, when a few devices send as many reports as their quota allows."""

from random import Random

import pytest

from fixtures.aggregation import DAY_SECONDS, create_upload
from splitrank.admin.operator import Operator
from splitrank.membership.heartbeats import send_heartbeat
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.receipts import LogPosition
from splitrank.store.interface import get_prefix_range

pytestmark = pytest.mark.slow


async def publish_reports(harness, base_version, reports):
    """Publish a version with `reports`, each a device number and whether its base version won."""
    uploads = [
        create_upload(
            base_version,
            device_id=Random(device).randbytes(16),
            payload=bytes([is_win]),
            kind=UploadKind.COMPARISON,
        )
        for device, is_win in reports
    ]
    assert all(isinstance(answer, LogPosition) for answer in await harness.submit_all(uploads))
    return (await harness.publish()).model.version


async def read_signal(harness):
    await send_heartbeat(harness.stores.control, harness.config.name, is_ready=True)
    return (await Operator(harness.config, harness.stores).get_status()).quality


@pytest.mark.parametrize("is_win", [False, True])
@pytest.mark.parametrize(("colluding_count", "honest_count"), [(1, 0), (5, 0), (75, 0), (20, 30)])
async def test_few_devices_neither_raise_an_alert_nor_move_the_reference(
    start_harness, colluding_count, honest_count, is_win
):
    harness = await start_harness()
    version = (await harness.publish()).model.version
    for _ in range(24):
        reports = [(device, is_win) for device in range(colluding_count)] * 4
        reports += [(1000 * version + index, index % 2) for index in range(honest_count)]
        await harness.advance_cluster_time(DAY_SECONDS / 2)
        version = await publish_reports(harness, version, reports)
        signal = await read_signal(harness)
        assert (signal.alert, signal.reference_version) == (None, 1)


@pytest.mark.parametrize("device_count", [300, 1000])
async def test_devices_that_have_reported_before_raise_an_alert(start_harness, device_count):
    harness = await start_harness()
    await harness.publish()
    await publish_reports(harness, 2, [(device, device % 2) for device in range(device_count)])
    await publish_reports(harness, 3, [(device, device % 5 == 0) for device in range(device_count)])
    alert = (await read_signal(harness)).alert
    assert (alert.first_degraded_version, alert.rollback_version) == (3, 1)


async def test_reporting_devices_are_deleted_after_the_window(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.versions.quality._RETAINED_VERSION_COUNT", 3)
    harness = await start_harness()
    for version in range(1, 7):
        await publish_reports(harness, version, [(version, True)])
    entries = await harness.stores.control.get_range(*get_prefix_range("versions/reports/"), 10)
    assert [int(key[-2:]) for key, _ in entries] == [5, 6, 7]
