"""Whole runs through the command line. They assert counts and safety, never a latency."""

import asyncio
import json
import sys
import time

import pytest

from splitrank.cluster.launcher import LocalCluster
from splitrank.demo.scene import DemoPhone, choose_groups
from splitrank.simulation.fleet.plan import create_catalog
from splitrank.simulation.harness import distributed
from splitrank.simulation.harness.local import LocalOptions, open_simulation
from splitrank.simulation.harness.phases import create_plan
from splitrank.simulation.workload import MisbehaviourConfig, load_workload

pytestmark = pytest.mark.slow

SMALL_RUN = """
[run]
warmup_s = 1
duration_s = 8
drain_s = 12
time_scale = 20
[catalog]
item_count = 3000
category_count = 20
churn_fraction_per_sim_hour = 0.5
[population]
scrolling_count = 40
full_client_count = 6
"""

HOSTILE_RUN = (
    SMALL_RUN
    + """
privacy_pair_count = 1
old_app_fraction = 0.2
[behaviour]
session_median_sim_s = 25
deferred_upload_fraction = 0.2
[connectivity]
rtt_median_ms = 5
request_loss_fraction = 0.03
response_loss_fraction = 0.03
reorder_fraction = 0.05
reorder_delay_s = 0.2
offline_fraction = 0.1
offline_median_sim_s = 10
late_upload_fraction = 0.3
[releases]
interval_sim_s = 20
[misbehaviour]
flood_device_count = 1
flood_requests_per_s = 10
"""
    + "".join(
        f"{name} = 0.1\n" for name in MisbehaviourConfig.__struct_fields__ if name.endswith("_fraction")
    )
    + "".join(
        f'[[timeline]]\nat_s = {at_seconds}\nkind = "{kind}"\n{fields}\n'
        for at_seconds, kind, fields in [
            (0, "release_incompatible", ""),
            (0, "item_removal", 'target = "hottest"'),
            (0, "item_insertion", "fraction = 0.1"),
            (1, "flapping", 'period_s = 0.3\nduration_s = 1\ntrigger = "after_ack"'),
            (1, "offline", 'duration_s = 2\ntrigger = "between_model_and_slate"'),
            (1, "release_defective", ""),
            (2, "session_burst", "factor = 2\nduration_s = 1"),
            (2, "demand_shift", 'target = "coldest"\nduration_s = 2'),
            (3, "preference_drift", 'trigger = "after_publication"'),
            (4, "consent_withdrawal", "fraction = 0.1"),
            (5, "rollback", ""),
            (5, "upload_burst", "factor = 1\nduration_s = 1"),
            (6, "session_end", ""),
            (99, "release_compatible", ""),
        ]
    )
    + """
[pass]
max_safety_violation_count = 0
max_unresolved_upload_count = 0
min_feed_lift = 1000
"""
)


async def run_simulate(*arguments):
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "splitrank", "simulate", *map(str, arguments)),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    output = (await process.communicate())[0].decode()
    return process.returncode, output


def write_workload(directory, text):
    (directory / "workload.toml").write_text(text)
    return directory / "workload.toml"


async def test_hostile_run_is_safe_and_reports_the_failed_bound_and_the_skipped_event(tmp_path):
    workload_path, report_path = write_workload(tmp_path, HOSTILE_RUN), tmp_path / "report.json"
    status, output = await run_simulate(workload_path, "--report", report_path, "--processes", 1)
    assert status == 1 and output.endswith("FAILED\n"), output
    report = json.loads(report_path.read_text())
    assert report["failed_bounds"] == ["min_feed_lift"], output
    assert report["checks"]["D2"]["status"] == "passed"
    # These two have an effect only if one of a few devices is refused, or copies a nonzero delta.
    optional_names = ("misbehaviour.ignore_backoff_fraction", "misbehaviour.inverted_delta_fraction")
    assert [name for name in report["not_exercised"] if "." in name and name not in optional_names] == [
        "timeline[4].offline.trigger",
        "timeline[13].release_compatible",
    ]
    assert report["details"]["counted_upload_count"] > 0
    assert report["metrics"]["rerank_lift"] > 0 and report["metrics"]["repeated_tile_fraction"] == 0
    lifts, events = report["details"]["situation_lifts"], report["details"]["events"]
    assert lifts[str(events[5]["version"])] < 0.8 < lifts[str(events[10]["version"])]


async def test_single_node_keeps_its_uploads_and_releases_through_a_power_loss(tmp_path):
    events = """
    [behaviour]
    session_median_sim_s = 25
    [[timeline]]
    at_s = 1
    kind = "power_loss"
    duration_s = 1
    period_s = 5
    [[timeline]]
    at_s = 1.5
    kind = "release_compatible"
    [[timeline]]
    at_s = 2
    kind = "machine_loss"
    [pass]
    max_unresolved_upload_count = 0
    """
    workload_path, report_path = write_workload(tmp_path, SMALL_RUN + events), tmp_path / "report.json"
    status, output = await run_simulate(workload_path, "--report", report_path, "--processes", 1)
    assert status == 0, output
    report = json.loads(report_path.read_text())
    reasons = report["not_exercised_reasons"]
    assert reasons["timeline[2].machine_loss"] == "the cluster has one node"
    assert "timeline[0].power_loss.period_s" in reasons and report["details"]["events"][1]["version"] > 1
    if "timeline[0].power_loss" in reasons:
        pytest.skip(reasons["timeline[0].power_loss"])


async def test_catalog_that_is_emptied_and_refilled_breaks_no_promise(tmp_path):
    events = """
    [[timeline]]
    at_s = 0
    kind = "item_removal"
    fraction = 1
    [[timeline]]
    at_s = 5
    kind = "item_insertion"
    fraction = 0.5
    """
    text = SMALL_RUN.replace("3000", "40").replace("sim_hour = 0.5", "sim_hour = 0") + events
    status, output = await run_simulate(write_workload(tmp_path, text), "--report", tmp_path / "report.json")
    assert status == 0, output
    metrics = json.loads((tmp_path / "report.json").read_text())["metrics"]
    assert metrics["empty_feed_fraction"] > 0 and metrics.get("feed_lift", 0) < 10


@pytest.mark.covers("server.machine_count", "connectivity.tls_enabled", "releases.interval_sim_s")
async def test_servers_get_the_topology_transport_and_publication_interval(tmp_path):
    text = (
        "server.machine_count = 3\nconnectivity.tls_enabled = false\nreleases.interval_sim_s = 7\n"
        + SMALL_RUN
    )
    options = LocalOptions(process_count=1, holdout_session_count=1)
    async with open_simulation(
        load_workload(write_workload(tmp_path, text)), options, lambda *_: None
    ) as simulation:
        assert [gateway.url[:5] for gateway in simulation.plan.gateways] == ["http:"] * 3
        for node in simulation.faults.cluster.nodes:
            aggregation = node.config.aggregation
            assert node.is_running and node.config.time_scale == 20
            assert aggregation.min_publish_interval_seconds == aggregation.max_publish_interval_seconds == 7


@pytest.mark.covers("cluster.simulator_machine_count")
async def test_parts_against_an_existing_cluster_merge_into_one_report(tmp_path):
    text = (
        SMALL_RUN
        + "[cluster]\nsimulator_machine_count = 2\n"
        + '[[timeline]]\nat_s = 1\nkind = "release_compatible"\n[pass]\nmax_unresolved_upload_count = 0'
    )
    workload_path = write_workload(tmp_path, text)
    async with LocalCluster.create(tmp_path / "cluster", settings={"time_scale": 20}) as cluster:
        common = (workload_path, "--cluster", "--config", cluster.nodes[0].config_path)
        assert await run_simulate(*common, "--role", "import") == (0, "")
        await cluster.wait_until_ready()
        start_time = time.time() + 25
        results = await asyncio.gather(
            *(
                run_simulate(
                    *common,
                    "--role",
                    role,
                    "--start-time",
                    start_time,
                    "--report",
                    tmp_path / f"{index}.fragment",
                )
                for index, role in enumerate(("operator", "1/2", "2"))
            )
        )
        assert results == [(0, "")] * 3

        workload = load_workload(workload_path)
        skipped, dwelled = choose_groups(create_catalog(workload).create_items())
        phone = DemoPhone(create_plan(workload, cluster.config, 1), skipped, dwelled)
        for scene in (await phone.play_online(), await phone.play_offline()):
            jackets, sneakers = scene.count_tiles(dwelled), scene.count_tiles(skipped)
            assert jackets[1] >= max(jackets[0], 3) and sneakers[1] <= sneakers[0]

    status, output = await run_simulate(workload_path, "--merge", tmp_path, "--json")
    report = json.loads(output)
    assert status == 0 and report["details"]["simulator_process_count"] == 2
    assert report["not_exercised_reasons"]["connectivity.tls_enabled"] == "the node's configuration has False"
    assert report["details"]["counted_upload_count"] == report["details"]["acknowledged_upload_count"] > 0

    (tmp_path / "2.fragment").unlink()
    status, output = await run_simulate(workload_path, "--merge", tmp_path)
    assert status == 1 and "none of the parts [2]" in output


async def test_machine_that_ends_after_the_last_publication_publishes_again(tmp_path, monkeypatch):
    workload = load_workload(write_workload(tmp_path, SMALL_RUN))
    monkeypatch.setattr(distributed, "_PUBLICATION_FRACTION", 0.0)
    async with LocalCluster.create(tmp_path / "cluster", settings={"time_scale": 20}) as cluster:
        await distributed.import_catalog(workload, cluster.config)
        await cluster.wait_until_ready()
        arguments = workload, cluster.config, time.time() + 25
        fragments = await asyncio.gather(
            distributed.run_operator(*arguments),
            distributed.run_machine(
                *arguments, machine_index=0, machine_count=1, process_count=1, is_pooled=False
            ),
        )
    report = distributed.merge_fragments(workload, fragments)
    assert report.details["acknowledged_upload_count"] > 0 == report.metrics["unresolved_upload_count"]


@pytest.mark.covers("run.setup_timeout_s")
@pytest.mark.parametrize(
    ("text", "arguments", "expected_message"),
    [
        ("[run]\nspeed = 1", (), "unknown field `speed`"),
        ("[run]\nsetup_timeout_s = 0.01", (), "set-up exceeded run.setup_timeout_s=0.01"),
        ("", ("--role", "1/2"), "--config and --role go together"),
    ],
)
async def test_unusable_run_ends_with_one_error_line(tmp_path, text, arguments, expected_message):
    status, output = await run_simulate(write_workload(tmp_path, text), *arguments)
    assert status == 1 and expected_message in output.splitlines()[-1] and "Traceback" not in output
