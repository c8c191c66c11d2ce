"""The report of a run: metrics, bounds, and what was not exercised."""

import math
import operator
import sys
from collections import Counter
from collections.abc import Sequence
from typing import Any

import msgspec

from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker.records import RunSettings
from splitrank.simulation.checker.summary import decode_summary
from splitrank.simulation.checker.verdict import CheckResult, evaluate_run
from splitrank.simulation.fleet.part import PartResult
from splitrank.simulation.fleet.statistics import FleetStatistics
from splitrank.simulation.harness.coverage import list_unexercised_events, list_unexercised_parameters
from splitrank.simulation.harness.lag import get_effective_bounds, list_lagging_metrics
from splitrank.simulation.harness.metrics import compute_lifts, compute_model_metrics, compute_tile_metrics
from splitrank.simulation.harness.resources import ServerUsage
from splitrank.simulation.harness.timeline import TimelineLog
from splitrank.simulation.metric_names import METRIC_NAMES
from splitrank.simulation.workload import Workload

# The definition of a well-served device. Adoption applies only to a run with a release.
WELL_SERVED_BOUNDS = {
    "max_safety_violation_count": 0,
    "max_unresolved_upload_count": 0,
    "min_valid_tile_fraction": 0.97,
    "max_fallback_tile_fraction": 0.01,
    "max_slate_p99_ms": 100,
    "max_adoption_p99_s": 120,
}


class Report(msgspec.Struct):
    """`build_report` fills it, and `apply_bounds` compares it with the bounds."""

    metrics: dict[str, float]
    failed_bounds: list[str]
    not_exercised: list[str]
    not_exercised_reasons: dict[str, str]
    checks: dict[str, CheckResult]
    capacity: dict[str, Any]
    details: dict[str, Any]
    lagging_metrics: list[str] = []  # The simulator's own lag invalidates these durations.

    @property
    def has_passed(self) -> bool:
        return not self.failed_bounds and not self.metrics["safety_violation_count"]


def list_failed_bounds(bounds: dict[str, float], metrics: dict[str, float]) -> list[str]:
    """A metric without samples fails its bounds."""
    comparisons = {"min_": operator.ge, "max_": operator.le}
    return [
        name
        for name, limit in bounds.items()
        if not comparisons[name[:4]](metrics.get(name[4:], math.nan), limit)
    ]


def apply_bounds(report: Report, workload: Workload) -> None:
    for name in METRIC_NAMES:
        if name not in report.metrics:
            report.not_exercised_reasons.setdefault(name, "no samples")
    report.not_exercised = list(report.not_exercised_reasons)
    report.failed_bounds = list_failed_bounds(get_effective_bounds(workload), report.metrics)
    report.lagging_metrics = list_lagging_metrics(report.metrics, workload.run.time_scale)


def _describe_capacity(
    workload: Workload, statistics: FleetStatistics, metrics: dict[str, float], usage: ServerUsage | None
) -> dict[str, Any]:
    counts = statistics.scrolling_counts.values()
    scrolling_count = sum(counts) / max(len(counts), 1)
    core_count = workload.server.machine_count * math.ceil(workload.server.cores_per_machine)
    failed_bounds = list_failed_bounds(WELL_SERVED_BOUNDS, {"adoption_p99_s": 0.0, **metrics})
    capacity = {
        "mean_scrolling_count": round(scrolling_count),
        "min_scrolling_count": min(counts, default=0),
        "distinct_device_count": statistics.totals["device_count"],
        "full_session_fraction": statistics.get_ratio("full_session_count", "session_count"),
        "server_core_count": core_count,
        "failed_well_served_bounds": failed_bounds,
        "well_served_devices_per_core": 0 if failed_bounds else round(scrolling_count / core_count),
    }
    if usage is not None:
        busy_core_count = sum(usage.cpu_seconds_by_role.values()) / workload.run.duration_s
        capacity["mean_busy_server_cores"] = round(busy_core_count, 3)
    return capacity


def build_report(
    workload: Workload,
    settings: RunSettings,
    results: Sequence[PartResult],
    manifests: Sequence[Manifest],
    log: TimelineLog,
    usage: ServerUsage | None = None,
) -> Report:
    statistics = FleetStatistics()
    requested_versions = {release.version for release in log.releases}
    usage_counts = Counter(
        churn_fraction_per_sim_hour=log.churn_change_count,
        interval_sim_s=sum(
            settings.is_measured(each.published_at) and each.model.version not in requested_versions
            for each in manifests
        ),
    )
    for result in results:
        statistics.merge(result.statistics)
        usage_counts.update(result.usage_counts)
    summaries = (decode_summary(result.summary) for result in results)
    verdict = evaluate_run(summaries, manifests, log.list_disturbances(workload, settings), log.releases)
    measured = {
        **verdict.metrics,
        **compute_tile_metrics(statistics, log.removed_item_count, workload.run.time_scale),
        **compute_model_metrics(statistics, manifests),
    }
    if usage is not None and usage.memory_mib_by_second[0]:
        measured["memory_growth_ratio"] = max(usage.memory_mib_by_second) / usage.memory_mib_by_second[0]
    metrics = {name: value for name, value in measured.items() if value is not None}
    reasons = list_unexercised_parameters(workload, usage_counts)
    reasons |= list_unexercised_events(workload, usage_counts, log.events)
    reasons |= {
        f"check {name}": "no qualifying records" for name in verdict.not_exercised if name in verdict.checks
    }
    if dropped_count := statistics.totals.get("dropped_session_count"):
        reasons["population.scrolling_count"] = f"{dropped_count:g} sessions found no idle registered device"
    details = {
        **verdict.details,
        "events": log.events,
        "knob_usage_counts": dict(+usage_counts),
        "session_lifts": compute_lifts(statistics.session_qualities),
        "situation_lifts": compute_lifts(statistics.version_qualities),
        "upload_counts": {
            each.model.version: sum(tally.delta_count for tally in each.tallies) for each in manifests
        },
        "scrolling_count_by_second": [count for _, count in sorted(statistics.scrolling_counts.items())],
        "simulator_process_count": len(results),
        "simulator_cpu_seconds": statistics.totals["simulator_cpu_seconds"],
        "max_simulator_load": statistics.get_quantile("part_load", 1.0),
        "max_simulator_memory_mib": statistics.get_quantile("part_memory_bytes", 1.0, 2**-20),
        "server_usage": usage,
    }
    capacity = _describe_capacity(workload, statistics, metrics, usage)
    return Report(metrics, [], [], reasons, verdict.checks, capacity, details)


def encode_report(report: Report) -> bytes:
    """JSON has no infinity, so an infinite metric is written as the largest finite number."""
    metrics = {name: min(value, sys.float_info.max) for name, value in report.metrics.items()}
    return (
        msgspec.json.format(msgspec.json.encode(msgspec.structs.replace(report, metrics=metrics)), indent=1)
        + b"\n"
    )
