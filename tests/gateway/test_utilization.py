import pytest

from splitrank.gateway import utilization
from splitrank.gateway.utilization import UtilizationMeter


@pytest.mark.parametrize(
    ("workers_per_core", "run_seconds", "wait_seconds", "expected"),
    [
        (1, 0, 0, 0),
        (1, 3, 0, 0.3),
        (1, 3, 2, 0.5),  # Another process uses the core.
        (0.5, 3, 0, 0.3),  # A worker cannot use a second core.
        (3, 2, 0, 0.6),
        (3, 2, 4 / 3, 0.6),  # The wait that the two other workers explain.
        (3, 1, 9, 1),
        (3, 5, 0, 1),
    ],
)
def test_utilization_covers_the_time_since_the_last_call(
    workers_per_core, run_seconds, wait_seconds, expected, monkeypatch
):
    readings = [(0, 0, 0), (5, 4, 1), (15, 4 + run_seconds, 1 + wait_seconds)]
    monkeypatch.setattr(utilization, "_read_clocks", iter(readings).__next__)
    meter = UtilizationMeter(workers_per_core)
    assert meter.measure_utilization() == 1
    assert meter.measure_utilization() == pytest.approx(expected)


def test_running_thread_has_a_positive_utilization_by_the_real_clocks():
    meter = UtilizationMeter(1)
    sum(range(2_000_000))
    assert 0 < meter.measure_utilization() <= 1
