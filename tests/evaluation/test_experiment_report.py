import json
import math
import subprocess
import sys
from random import Random

import pytest

from benchmarks.experiments import simulate_reports
from fixtures.admin import serve_api
from fixtures.feed_settings import create_experiment
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.evaluation.order_files import OrderFileOptions, read_revenues
from splitrank.feed_settings.experiment_report import Orders, create_report
from splitrank.feed_settings.experiments import ArmAssigner
from splitrank.protocol.digests import compute_name_code

EXPERIMENT = create_experiment(better=0.3, same=0.2, broken=0.1)


@pytest.mark.slow
@pytest.mark.parametrize(("fraction", "sigma"), [(0.5, 1.5), (0.05, 1.5)])
def test_equal_arms_differ_significantly_in_about_5_percent_of_reports(fraction, sigma):
    rates = simulate_reports(1500, fraction, sigma)
    assert 0.03 < rates["conversion"] < 0.07 and 0.03 < rates["revenue"] < 0.07


def test_report_finds_a_planted_gain_and_a_sample_ratio_mismatch():
    random, assigner = Random(1), ArmAssigner(EXPERIMENT)
    arms = {str(index): assigner.assign_arms(compute_name_code(str(index))) for index in range(60_000)}
    rates = [0.1, 0.13, 0.1, 0]
    orders = Orders(
        {key: random.lognormvariate(3, 1) for key, arm in arms.items() if random.random() < rates[arm]}, []
    )
    for population in ({}, {"device_count": len(arms)}, {"devices": dict.fromkeys(arms, "")}):
        report = create_report(EXPERIMENT, orders, **population)
        for metrics in zip(*((arm.conversion, arm.revenue) for arm in report.arms), strict=True):
            assert [metric.is_significant for metric in metrics] == [False, True, False, True]
            assert metrics[1].lift.lower_bound < 0.3 < metrics[1].lift.upper_bound
    assert not report.warnings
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
    warnings = ["The orders have no timestamp column, so all of them count."]
    assert json.loads(subprocess.check_output(command, cwd=tmp_path)) == report | {"warnings": warnings}


def read_text(directory, text):
    (directory / "orders.csv").write_text(text)
    return read_revenues(directory / "orders.csv", 1_800_000_000, math.inf, OrderFileOptions()).revenues


@pytest.mark.parametrize(
    "text",
    [
        "device,revenue\n1,1200.50\n2,4\n2,6\n,9\n3,\n",
        "Orders\n\nDate;Total;Customer ID\n16.01.2027;1.200,50 €;1\n17.01.2027;10,00 €;2.0\n14.01.2027;5;3\n",
    ],
)
def test_order_files_give_the_same_revenues(tmp_path, text):
    assert read_text(tmp_path, text) == {"1": 1200.5, "2": 10}


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("device,price\n1,2\n", "--column"),
        ("device,revenue\n", "no order"),
        ("device,revenue\n1,1.200\n", "line 2.*ambiguous"),
        ("device,revenue\n1.2E+11,1\n", "line 2.*spreadsheet"),
        ("device,revenue\n1,2 EUR\n2,$3\n", "one currency"),
        ("device,revenue,currency\n1,2,EUR\n2,3,USD\n", "one currency"),
        ("device,revenue,date\n1,2,01/02/2028\n", "day or the month"),
        ("device,revenue,date\n1,2,464\n", "cannot read timestamp"),
        ("device,revenue,order_id\n1,2,a\n1,2,a\n", "line 3.*several rows"),
    ],
)
def test_ambiguous_order_file_is_refused(tmp_path, text, cause):
    with pytest.raises(SplitRankError, match=cause):
        read_text(tmp_path, text)
