from pathlib import Path

import pytest

from splitrank.simulation import workload as schema
from splitrank.simulation.harness import resources
from splitrank.simulation.harness.local import create_control_workload
from splitrank.simulation.harness.phases import create_settings
from splitrank.simulation.harness.report import list_failed_bounds
from splitrank.simulation.workload import RunConfig, Workload, WorkloadError, load_workload, scale_to_cluster

ROOT = Path(__file__).parents[2]


def parse_workload(tmp_path, text):
    (tmp_path / "workload.toml").write_text(text)
    return load_workload(tmp_path / "workload.toml")


@pytest.mark.parametrize("path", sorted((ROOT / "workloads").glob("*.toml")), ids=lambda path: path.name)
def test_shipped_workload_is_valid_and_bounds_safety(path):
    workload = load_workload(path)
    assert workload.bounds["max_safety_violation_count"] == 0
    assert all(event.at_s < workload.run.duration_s for event in workload.timeline)
    assert [event for event in workload.timeline if event.list_unused_fields()] == []


@pytest.mark.covers("server.cores_per_machine")
def test_each_node_gets_its_own_cores(tmp_path, monkeypatch):
    monkeypatch.setattr(resources, "get_available_cores", lambda: list(range(8)))
    workload = parse_workload(tmp_path, "server = {machine_count = 3, cores_per_machine = 2}")
    cores = resources.assign_cores(workload, 3, is_pinned=True)
    assert [len(each) for each in cores.node_cores] == [2, 2, 2]
    assert sorted(cores.server_cores + cores.simulator_cores) == list(range(8))


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("[run]\nduration = 5", "unknown field `duration`"),
        ("[network]", "unknown field `network`"),
        ("[run]\ntime_scale = 0", "run.time_scale"),
        ("[run]\nduration_s = nan", "run.duration_s"),
        ("[connectivity]\noffline_fraction = 1.5", "connectivity.offline_fraction"),
        ("[connectivity]\nlate_upload_fraction = 0.1\nlate_version_lag_weights = []", "a positive weight"),
        ('[[timeline]]\nat_s = 1\nkind = "flood"', "timeline[0].kind"),
        ('[[timeline]]\nat_s = 1\nkind = "offline"\nfraction = 2', "fraction of offline"),
        ('[[timeline]]\nat_s = 1\nkind = "session_burst"\nfactor = -1', "factor of session_burst"),
        ("[pass]\nmax_latency = 1", "max_latency"),
        ("[pass]\nfeed_lift = 1", "feed_lift"),
        ("[run", "line 1|end of document"),
    ],
)
def test_invalid_workload_is_refused_with_the_parameter(tmp_path, text, expected_message):
    with pytest.raises(WorkloadError, match=expected_message.replace("[", r"\[")):
        parse_workload(tmp_path, text)


def test_example_in_the_manual_is_a_valid_workload(tmp_path):
    page = (ROOT / "docs/contributor/simulation.md").read_text()
    workload = parse_workload(tmp_path, page.split("```toml\n")[1].partition("```")[0])
    assert [(event.kind, event.list_unused_fields()) for event in workload.timeline] == [("power_loss", [])]


@pytest.mark.covers(
    "cluster.machine_count",
    "cluster.cores_per_machine",
    "cluster.population_multiplier",
    "cluster.item_count",
)
def test_cluster_table_replaces_machines_and_multiplies_counts(tmp_path):
    workload = scale_to_cluster(
        parse_workload(
            tmp_path,
            "[cluster]\nmachine_count = 5\npopulation_multiplier = 10\nitem_count = 77\n"
            "[server]\ncores_per_machine = 2\n[population]\nscrolling_count = 30\nopt_out_fraction = 0.1\n"
            "[misbehaviour]\nflood_device_count = 2",
        )
    )
    assert (workload.server.machine_count, workload.server.cores_per_machine) == (5, 2)
    assert (workload.population.scrolling_count, workload.population.opt_out_fraction) == (300, 0.1)
    assert (workload.misbehaviour.flood_device_count, workload.catalog.item_count) == (20, 77)
    assert (
        scale_to_cluster(parse_workload(tmp_path, "cluster.cores_per_machine = 4")).server.cores_per_machine
        == 4
    )


def test_control_workload_drops_only_late_uploads_outages_and_misbehaviour():
    workload = load_workload(ROOT / "workloads" / "bad-clients.toml")
    control = create_control_workload(workload)
    assert control.connectivity.late_upload_fraction == control.connectivity.offline_fraction == 0
    assert control.misbehaviour == schema.MisbehaviourConfig()
    assert {event.kind for event in workload.timeline} - {event.kind for event in control.timeline} == {
        "offline",
        "flapping",
    }
    assert (control.run, control.population) == (workload.run, workload.population)


@pytest.mark.covers("bounds")
def test_bound_fails_without_samples_and_on_infinite_latency():
    bounds = {"min_feed_lift": 1.5, "max_slate_p99_ms": 100, "max_recovery_s": 20, "max_upload_epsilon": 4}
    metrics = {"feed_lift": 1.5, "slate_p99_ms": float("inf"), "upload_epsilon": 4}
    assert list_failed_bounds(bounds, metrics) == ["max_slate_p99_ms", "max_recovery_s"]


@pytest.mark.parametrize(
    ("duration_seconds", "time_scale", "bounds", "expected_seconds"),
    [(60, 1, {}, 120), (60, 10, {}, 30), (600, 10, {}, 120), (60, 1, {"max_adoption_p99_s": 15}, 15)],
)
def test_default_adoption_bound_covers_a_sync_interval(
    duration_seconds, time_scale, bounds, expected_seconds
):
    workload = Workload(run=RunConfig(duration_s=duration_seconds, time_scale=time_scale), bounds=bounds)
    assert create_settings(workload, 0.0).adoption_bound_seconds == expected_seconds


def test_overrides_replace_single_parameters_and_are_validated(tmp_path):
    (path := tmp_path / "workload.toml").write_text("[run]\nwarmup_s = 3\nduration_s = 9\n")
    workload = load_workload(path, ["run.duration_s=30", "connectivity.tls_enabled = false"])
    assert workload.run == RunConfig(warmup_s=3, duration_s=30) and not workload.connectivity.tls_enabled
    for override, cause in ("duration_s=1", "TABLE"), ("run.duration_s", "TABLE"), ("run.length=1", "length"):
        with pytest.raises(WorkloadError, match=cause):
            load_workload(path, [override])
