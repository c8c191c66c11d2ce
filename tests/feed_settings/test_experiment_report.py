import json
import math
import subprocess
import sys
from random import Random

import numpy as np
import pytest

from benchmarks.experiments import simulate_reports
from fixtures.admin import serve_api
from fixtures.feed_settings import create_experiment
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.feed_settings.experiment_report import create_report, estimate_metric
from splitrank.feed_settings.experiments import ArmAssigner
from splitrank.protocol.digests import compute_name_code
from splitrank.tables.orders import Revenues

EXPERIMENT = create_experiment(better=0.3, same=0.2, broken=0.1)


@pytest.mark.slow
@pytest.mark.parametrize(("fraction", "sigma"), [(0.5, 1.5), (0.05, 1.5)])
def test_equal_arms_differ_significantly_in_at_most_5_percent_of_reports(fraction, sigma):
    rates = simulate_reports(1500, fraction, sigma)
    assert 0.03 < rates["conversion"] < 0.07 and 0 < rates["revenue"] < 0.06


@pytest.mark.slow
@pytest.mark.parametrize(("gain", "order_gain"), [(0.3, 0), (0, 1)])
def test_interval_of_a_small_arm_covers_the_true_lift(gain, order_gain):
    assert simulate_reports(1000, 0.1, 1, gain, order_gain)["lift_coverage"] > 0.94


@pytest.mark.parametrize("rate", [0.1, 0.7])
def test_rate_of_an_uncounted_arm_is_covered_by_its_interval(rate):
    generator, fractions, covered_count = np.random.default_rng(0), np.array([0.8, 0.2]), 0
    for _ in range(1000):
        indexes = generator.choice(2, generator.binomial(2000, rate), p=fractions)
        estimate = estimate_metric(indexes, np.ones(len(indexes)), fractions, 2000, False)[1].per_device
        covered_count += estimate.lower_bound <= rate <= estimate.upper_bound
    assert 930 < covered_count < 970


def test_report_finds_a_planted_gain_and_a_sample_ratio_mismatch():
    random, assigner = Random(1), ArmAssigner(EXPERIMENT)
    arms = {str(index): assigner.assign_arms(compute_name_code(str(index))) for index in range(60_000)}
    rates = [0.1, 0.13, 0.1, 0]
    orders = Revenues(
        {key: random.lognormvariate(3, 1) for key, arm in arms.items() if random.random() < rates[arm]}, []
    )
    for population in ({}, {"device_count": len(arms)}, {"devices": dict.fromkeys(arms, "")}):
        report = create_report(EXPERIMENT, orders, **population)
        for metrics in zip(*((arm.conversion, arm.revenue) for arm in report.arms), strict=True):
            assert [metric.is_significant for metric in metrics] == [False, True, False, True]
            assert metrics[1].lift.lower_bound < 0.3 < metrics[1].lift.upper_bound
    assert len(report.warnings) == 1
    conversion, revenue = report.arms[1].conversion.per_device, report.arms[1].revenue.per_device
    assert conversion.value == pytest.approx(report.arms[1].buyer_count / report.arms[1].device_count)
    assert revenue.lower_bound < 0.13 * math.exp(3.5) < revenue.upper_bound
    devices = {key: "" for key, arm in arms.items() if arm != 1 or random.random() < 0.95}
    assert "mismatch" in create_report(EXPERIMENT, orders, devices).warnings[-1]


@pytest.mark.slow
async def test_command_and_admin_api_give_the_same_report(tmp_path):
    revenues = {f"phone-{index}": index + 0.5 for index in range(100)}
    devices = {f"phone-{index}": "" for index in range(1000)}
    rows = [("device", "revenue"), *revenues.items()]
    (tmp_path / "orders.csv").write_text("".join(f"{device},{revenue}\n" for device, revenue in rows))
    (tmp_path / "devices.csv").write_text("\n".join(["device", *devices]))
    cluster = LocalCluster.create(tmp_path / "cluster")
    async with open_operator(cluster.config) as operator, serve_api(operator) as client:
        await client.patch(
            "/v1/experiments/holdout/arms/other", json={"fraction": 0.5}, raise_for_status=True
        )
        path = "/v1/experiments/holdout/report"
        report = await (await client.post(path, json={"revenues": revenues, "devices": devices})).json()
        arms = await (await client.get("/v1/experiment-arms", params={"device": list(revenues)})).json()
        assert list(arms.values()).count({"holdout": "other"}) == report["arms"][1]["buyer_count"]
        refusal = await client.post(path, json={"revenues": {"phone-1": -1}})
        assert refusal.status == 400 and "revenues" in await refusal.text()
    assert sum(arm["buyer_count"] for arm in report["arms"]) == 100
    command = [sys.executable, "-m", "splitrank", "experiment", "report", "--json"]
    command += [
        "--orders",
        "orders.csv",
        "--devices",
        "devices.csv",
        "--config",
        cluster.nodes[0].config_path,
    ]
    warnings = ["The orders have no timestamp column, so all of them count.", *report["warnings"]]
    assert json.loads(subprocess.check_output(command, cwd=tmp_path)) == report | {"warnings": warnings}


def test_report_does_not_guess_arms_that_tokens_named():
    orders = Revenues({"a": 1.0, "b": 2.0}, [])
    assert "If tokens named arms" in create_report(EXPERIMENT, orders).warnings[0]
    for devices in (None, {"a": "", "b": ""}):
        with pytest.raises(SplitRankError, match="tokens have named arms"):
            create_report(EXPERIMENT, orders, devices, has_token_arms=True)
    report = create_report(EXPERIMENT, orders, {"a": "broken", "b": "broken"}, has_token_arms=True)
    assert [arm.buyer_count for arm in report.arms] == [0, 0, 0, 2]
