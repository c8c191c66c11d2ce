"""Private metrics from the operator's settings to the report."""

import math
import re
import shlex
import shutil
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from fixtures.admin import serve_api
from fixtures.aggregation import open_harness
from fixtures.cluster import run_cluster, run_program
from fixtures.devices import RecordingObserver
from fixtures.feed_settings import LocalShop, create_experiment
from fixtures.waiting import wait_until
from splitrank.admin.operator import Operator
from splitrank.demo.storefront.server import STATIC_DIRECTORY
from splitrank.device import BackgroundRunner, Device, DeviceOptions, MemoryStorage
from splitrank.feed_settings.metrics_report import create_rows, read_metrics_report
from splitrank.feed_settings.records import FeedSettings, MetricsSettings
from splitrank.gateway.variants import ServedSettings, VariantSelector
from splitrank.membership.heartbeats import Controls
from splitrank.privacy.budget import PrivacyLimits
from splitrank.protocol.rules import COUNTER_RULES_DIGEST_SIZE
from splitrank.versions.counters import Cell, DailyTotals
from splitrank.versions.manifests import require_manifest

GUIDE = (Path(__file__).parents[2] / "docs" / "backend/metrics.md").read_text()
SETTINGS = {"gateway": {"device_request_limit": 10_000, "worker_count": 1}, "aggregation": {"epsilon": 16.0}}

pytestmark = pytest.mark.slow


async def upload_python_session(cluster, token):
    """Tap every tile, once the gateway has the last settings."""
    observer = RecordingObserver()
    options = DeviceOptions(observer=observer, privacy_limits=PrivacyLimits(16, math.inf))
    device = Device(
        gateways=cluster.gateways, token=token, storage=MemoryStorage(), has_consent=True, options=options
    )
    with BackgroundRunner(device):
        await wait_until(
            lambda: device.request_sync() or device.client.cache.state.rules.counter_fraction == 1
        )
        device.start_session()
        for tile in await wait_until(lambda: device.get_next_tiles(4)):
            device.record_tap(tile)
        device.end_session()
        device.allow_background_upload()
        await wait_until(lambda: observer.acknowledged_ids)


@pytest.mark.skipif(shutil.which("node") is None, reason="node is not on PATH")
async def test_counters_of_both_sdks_reach_the_report(tmp_path):
    module_path = Path(shutil.copy(STATIC_DIRECTORY / "splitrank.js", tmp_path / "splitrank.mjs"))
    async with (
        run_cluster(tmp_path / "splitrank-data", settings=SETTINGS) as (cluster, operator),
        serve_api(operator) as client,
    ):
        set_command, report_command = map(shlex.split, re.findall(r"^splitrank .*", GUIDE, re.MULTILINE))
        output = await run_program(sys.executable, "-m", *set_command, cwd=tmp_path)
        assert (
            output == "10% of uploads are counters, about the home feed, jackets, similar and the campaigns."
        )
        await operator.feed.set_arm("holdout", "frozen", fraction=0, frozen_version=1)
        response = await client.patch("/v1/metrics/settings", json={"fraction": 1, "surfaces": []})
        assert await response.json() == {"fraction": 1, "surfaces": []}
        await upload_python_session(cluster, operator.issue_token("first", arm="holdout/frozen"))
        arguments = module_path.as_uri(), operator.issue_token("second"), cluster.gateway_urls[0]
        await run_program("node", Path(__file__).with_name("typescript_counter.mjs"), *arguments)
        await operator.publish()
        report = await (await client.get("/v1/metrics/report")).json()
        output = await run_program(sys.executable, "-m", *report_command, cwd=tmp_path)
    rows = [
        (
            row["arm"],
            row["version"],
            row["counter_count"],
            round(row["tap_rate"]["value"], 3),
            round(row["cart_rate"]["value"], 3),
        )
        for row in report["rows"]
    ]
    assert rows == [
        ("", 0, 2, 1, 0.5),
        ("holdout/control", 0, 1, 1, 1),
        ("holdout/frozen", 0, 1, 1, 0),
        ("", 1, 1, 1, 1),
    ]
    assert re.search(
        r"home feed +all +2 +100.00% \(34.24% to 100.00%\) .* 50.00% \(9.45% to 90.55%\)", output
    )


async def test_api_refuses_invalid_settings_and_periods(tmp_path):
    async with open_harness(tmp_path) as harness:
        operator = Operator(harness.config, harness.stores)
        async with serve_api(operator) as client:
            for body in (
                {"fraction": 1.5},
                {"surfaces": [""]},
                {"surfaces": "x"},
                {"surfaces": [*map(str, range(33))]},
            ):
                response = await client.patch("/v1/metrics/settings", json=body)
                assert response.status == 400 and next(iter(body)) in await response.text()
            for query, expected in (
                ("start=2027-02-02&end=2027-02-01", 400),
                ("start=yesterday", 400),
                ("start=0001-01-01&end=9999-12-31", 200),
                ("start=0001-01-01&end=0001-01-02", 200),
            ):
                assert (await client.get(f"/v1/metrics/report?{query}")).status == expected
        assert (await read_metrics_report(harness.stores.control)).settings == MetricsSettings()


def test_report_adds_up_days_and_epsilons_and_lists_the_latest_versions():
    days = [
        DailyTotals(
            day, 1, 0, [(Cell("", "", "", version, 4.0 + day % 2), [0, 9, 1, 0]) for version in (0, day)]
        )
        for day in range(1, 151)
    ]
    rows = [(row.version, row.counter_count) for row in create_rows(days)]
    assert rows == [(0, 1500), *((version, 10) for version in range(150, 50, -1))]


def test_devices_get_counter_rules_only_while_the_fraction_is_positive():
    shop = LocalShop()
    phone = shop.open_phone()
    for fraction in (0.25, 0.0):
        shop.settings.metrics = MetricsSettings(fraction=fraction, surfaces=("jackets",))
        shop.apply_settings()
        phone.sync_again()
        phone.sync_again()
        rules = phone.device.client.cache.state.rules
        assert rules.counter_fraction == fraction and shop.responses[-1].rules is None
        assert len(rules.digest) == COUNTER_RULES_DIGEST_SIZE * bool(fraction)


@pytest.mark.parametrize("is_training_enabled", [False, True])
async def test_training_switch_stops_the_counters_of_a_frozen_arm(tmp_path, is_training_enabled):
    async with open_harness(tmp_path) as harness:
        manifest = await require_manifest(harness.stores.control, 1)
    experiment = create_experiment(frozen=1.0)
    experiment = experiment.set_arm(replace(experiment.arms[1], frozen_version=1), 0)
    settings = FeedSettings(experiments={"test": experiment}, metrics=MetricsSettings(fraction=0.1))
    served, controls = (
        ServedSettings(settings, {1: manifest}),
        Controls(is_training_enabled=is_training_enabled),
    )
    variant = VariantSelector(served, controls, manifest.model.feature_space).get_variant(1, 0, None, "")
    assert variant._arm_rules.frozen_model and bool(variant._arm_rules.counters) == is_training_enabled
