"""Detection of a stalled gateway worker from the times of the workers' metric exports."""

from types import SimpleNamespace

import pytest
from prometheus_client.core import GaugeMetricFamily

from splitrank.admin import reports


@pytest.mark.parametrize(
    ("export_times", "is_stalled"),
    [([109, 109.5], False), ([109, 109.5, 0], False), ([109, 101], True), ([109, 0], True), ([109], True)],
    ids=["current", "other process", "old export", "no export yet", "no metrics file yet"],
)
def test_worker_is_stalled_without_a_recent_export(monkeypatch, export_times, is_stalled):
    monkeypatch.setattr(reports, "time", SimpleNamespace(monotonic=lambda: 100.0))
    builder = reports.ReportBuilder(worker_count=2)
    assert not builder.build_report([]).has_stalled_worker

    monkeypatch.setattr(reports, "time", SimpleNamespace(monotonic=lambda: 110.0))
    metric = GaugeMetricFamily("splitrank_gateway_export_time_seconds", "", labels=["pid"])
    for process_id, export_time in enumerate(export_times):
        metric.add_metric([str(process_id)], export_time)
    assert builder.build_report([metric]).has_stalled_worker == is_stalled
