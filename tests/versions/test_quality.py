"""The quality signal of published versions, when a few devices send as many reports as their quota allows."""

from random import Random

import pytest

from fixtures.aggregation import DAY_SECONDS, create_cohort_ids, create_comparison
from splitrank.admin.operator import Operator
from splitrank.membership.heartbeats import send_heartbeat
from splitrank.model.quality_signal import is_in_cohort
from splitrank.protocol.receipts import LogPosition
from splitrank.protocol.refusals import RefusalCode
from splitrank.store.interface import get_prefix_range
from splitrank.versions.audit import audit_version

pytestmark = pytest.mark.slow


async def publish_reports(harness, base_version, reports):
    """Publish a version with `reports`, each a device identifier and whether its base version won."""
    uploads = [create_comparison(base_version, *report) for report in reports]
    assert all(isinstance(answer, LogPosition) for answer in await harness.submit_all(uploads))
    return (await harness.publish()).model.version


async def read_signal(harness):
    await send_heartbeat(harness.stores.control, harness.config.name, is_ready=True)
    return (await Operator(harness.config, harness.stores).get_status()).quality


@pytest.mark.parametrize(("colluding_count", "honest_count"), [(1, 0), (5, 0), (75, 0), (20, 30)])
async def test_few_devices_raise_no_alert(start_harness, colluding_count, honest_count):
    harness = await start_harness(comparison_round_seconds=1e9, max_daily_uploads_per_device=16)
    model = await harness.publish_override()
    version, colluding_ids = model.version, create_cohort_ids(model, colluding_count)
    for _ in range(24):
        reports = [(device_id, False) for device_id in colluding_ids] * 4
        reports += [(each, index % 2) for index, each in enumerate(create_cohort_ids(model, honest_count))]
        await harness.advance_cluster_time(DAY_SECONDS / 2)
        version = await publish_reports(harness, version, reports)
        signal = await read_signal(harness)
        assert (signal.alert, signal.reference_version) == (None, 1)


@pytest.mark.parametrize("device_count", [300, 1000])
async def test_devices_that_have_reported_before_raise_an_alert(start_harness, device_count):
    harness = await start_harness()
    devices = list(enumerate(create_cohort_ids(await harness.publish_override(), device_count)))
    await publish_reports(harness, 2, [(device_id, index % 2) for index, device_id in devices])
    await publish_reports(harness, 3, [(device_id, index % 5 == 0) for index, device_id in devices])
    for _ in range(3):  # The alert outlasts its round.
        await harness.advance_cluster_time(DAY_SECONDS)
        await harness.publish()
    alert = (await read_signal(harness)).alert
    assert (alert.first_degraded_version, alert.rollback_version) == (3, 1)


async def test_reporting_devices_are_deleted_after_the_window(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.versions.quality._RETAINED_VERSION_COUNT", 3)
    harness = await start_harness()
    for version, device_id in enumerate(create_cohort_ids(await harness.publish_override(), 5), 2):
        await publish_reports(harness, version, [(device_id, True)])
    entries = await harness.stores.control.get_range(*get_prefix_range("versions/reports/"), 10)
    assert [int(key[-2:]) for key, _ in entries] == [5, 6, 7]


async def test_comparisons_of_devices_outside_the_cohort_are_refused(start_harness):
    harness = await start_harness()
    model = await harness.publish_override()
    device_ids = create_cohort_ids(model, 100, is_asked=False)
    uploads = [create_comparison(base, each, False) for each in device_ids for base in (1, model.version)]
    assert set(await harness.submit_all(uploads)) == {RefusalCode.MALFORMED}
    assert (await harness.publish()).tallies == () and (await read_signal(harness)).alert is None


@pytest.mark.parametrize(("win_rate", "has_alert"), [(0.1, True), (0.5, False)])
async def test_small_fleet_judges_weights_over_several_windows(
    start_harness, monkeypatch, win_rate, has_alert
):
    """A cohort has about 30 of the 300 devices, and the window holds two days."""
    for module in ("admin.status", "versions.folding"):
        monkeypatch.setattr(f"splitrank.{module}.QUALITY_WINDOW", 3)
    harness, random = await start_harness(), Random(1)
    model, device_ids = await harness.publish_override(), [random.randbytes(16) for _ in range(300)]
    for _ in range(12):
        cohort = model.version, model.cohort_seed, model.comparison_fraction
        await harness.submit_all(
            [
                create_comparison(model.version, each, random.random() < win_rate)
                for each in device_ids
                if is_in_cohort(each, *cohort)
            ]
        )
        await harness.advance_cluster_time(DAY_SECONDS)
        model = (await harness.publish()).model
        assert (await audit_version(harness.stores, model.version)).is_match
    assert bool((await read_signal(harness)).alert) == bool(model.reference_weights) == has_alert


async def test_first_reports_of_a_tiny_fleet_do_not_prolong_the_monitoring(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.versions.folding.QUALITY_WINDOW", 3)
    harness = await start_harness(comparison_round_seconds=1)
    await harness.publish_override()
    await harness.advance_cluster_time(2)
    await harness.publish()
    model = (await harness.publish()).model
    device_ids = create_cohort_ids(model, 40)
    for version, is_win in enumerate((False, True, True, True), model.version):
        await publish_reports(harness, version, [(each, is_win) for each in device_ids])
    assert not (await harness.publish()).model.reference_weights


async def test_alert_of_a_small_fleet_returns_after_a_few_wins_ended_it(start_harness, monkeypatch):
    for module in ("admin.status", "versions.folding"):
        monkeypatch.setattr(f"splitrank.{module}.QUALITY_WINDOW", 2)
    harness = await start_harness()
    device_ids = create_cohort_ids(await harness.publish_override(), 120)
    steps = [(0, False, False), (60, False, True), (0, True, False), (60, False, True)]
    for version, (start, is_win, has_alert) in enumerate(steps, 2):
        reports = [(each, is_win) for each in device_ids[start : start + (30 if is_win else 60)]]
        await publish_reports(harness, version, reports)
        assert bool((await read_signal(harness)).alert) == has_alert
