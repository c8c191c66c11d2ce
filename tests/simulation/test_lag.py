"""The simulator's own lag must not pass for the servers' latency."""

from pathlib import Path
from random import Random
from unittest import mock

import pytest

from splitrank.cli.simulate import _print_report
from splitrank.environment import get_unix_time
from splitrank.simulation.fleet.population import Population
from splitrank.simulation.harness.lag import LAG_BOUND, get_effective_bounds, list_lagging_metrics
from splitrank.simulation.harness.report import Report, apply_bounds
from splitrank.simulation.harness.resources import choose_process_count
from splitrank.simulation.workload import RunConfig, Workload, WorkloadError, load_workload

WORKLOAD_DIRECTORY = Path(__file__).parents[2] / "workloads"


@pytest.mark.parametrize(
    ("bounds", "expected_ms"),
    [
        ({"min_feed_lift": 1, "max_rerank_p99_ms": 10}, None),
        ({"max_slate_p99_ms": 100, "max_recovery_s": 5}, 50),
        ({"max_slate_p99_ms": 4}, 10),
        ({"max_recovery_s": 30}, 1000),
        ({"max_removal_p99_sim_s": 90}, 450),
        ({"max_slate_p99_ms": 100, LAG_BOUND: 300}, 300),
    ],
)
def test_bound_on_a_duration_implies_one_on_the_lag(bounds, expected_ms):
    workload = Workload(run=RunConfig(time_scale=100), bounds=bounds)
    assert get_effective_bounds(workload).get(LAG_BOUND) == expected_ms


@pytest.mark.parametrize(
    ("lag_ms", "expected_names", "expected_text"),
    [(9, [], "PASSED"), (30, ["slate_p99_ms"], "the marked durations"), (60, ["slate_p99_ms"], "the run")],
)
def test_lag_marks_the_durations_that_it_invalidates_and_then_fails_the_run(
    capsys, lag_ms, expected_names, expected_text
):
    workload = Workload(bounds={"max_slate_p99_ms": 100})
    metrics = {"safety_violation_count": 0, "slate_p99_ms": 80, "rerank_p99_ms": 5, "adoption_p99_s": 70}
    metrics |= {"rerank_max_ms": 20, "generator_lag_p99_ms": lag_ms}
    report = Report(metrics, [], [], {}, {}, {}, {})
    apply_bounds(report, workload)
    assert report.lagging_metrics == expected_names and report.has_passed == (lag_ms < 50)
    _print_report(report, workload)
    output = " ".join(capsys.readouterr().out.split())
    assert expected_text in output and output.count("(invalid)") == len(expected_names)


def test_time_scale_that_the_cores_cannot_follow_is_refused():
    path = WORKLOAD_DIRECTORY / "headline.toml"
    assert 20 < choose_process_count(load_workload(path), 29) < 29
    with pytest.raises(WorkloadError, match=r"run\.time_scale=100"):
        choose_process_count(load_workload(path, ["run.time_scale=100"]), 29)


def test_lag_of_seconds_marks_the_gains_of_the_model():
    for lag_ms, expected_names in ((500, []), (5000, ["control_gain_ratio"])):
        metrics = {"generator_lag_p99_ms": lag_ms, "control_gain_ratio": 0.5}
        assert list_lagging_metrics(metrics, 1) == expected_names


def test_one_iteration_of_the_loop_starts_several_overdue_sessions(monkeypatch):
    timers, start_time = [], get_unix_time() - 3600
    context = mock.Mock(workload=Workload(), rng=Random(0), time_scale=1)
    context.plan.part_count, context.settings.end_time = 1, start_time + 600
    context.call_at = lambda *timer: timers.append(timer) or mock.Mock()
    population = Population(context)
    monkeypatch.setattr(population, "_start_drawn_session", start_session := mock.Mock())
    population._schedule_arrival(start_time)
    for _ in range(10):
        due_timers, timers[:] = timers[:], []
        for _, action, arrival_time in due_timers:
            action(arrival_time)
    assert start_session.call_count == 90
