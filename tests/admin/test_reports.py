"""Detection of a stalled gateway worker from the times of the workers' metric exports."""

import pytest
from prometheus_client.core import GaugeMetricFamily

from fixtures.clocks import override_clock
from splitrank.admin import reports


@pytest.mark.parametrize(
    ("export_times", "is_stalled"),
    [([109, 109.5], False), ([109, 109.5, 0], False), ([109, 101], True), ([109, 0], True), ([109], True)],
    ids=["current", "other process", "old export", "no export yet", "no metrics file yet"],
)
def test_worker_is_stalled_without_a_recent_export(export_times, is_stalled):
    with override_clock(get_monotonic_time=lambda: 100.0):
        builder = reports.ReportBuilder(worker_count=2)
        assert not builder.build_report([]).has_stalled_worker

    metric = GaugeMetricFamily("splitrank_gateway_export_time_seconds", "", labels=["pid"])
    for process_id, export_time in enumerate(export_times):
        metric.add_metric([str(process_id)], export_time)
    with override_clock(get_monotonic_time=lambda: 110.0):
        assert builder.build_report([metric]).has_stalled_worker == is_stalled
