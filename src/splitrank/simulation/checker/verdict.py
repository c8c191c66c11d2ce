"""The global checks and the metrics of a run, from its merged summaries and the published manifests."""

from collections.abc import Iterable, Mapping, Sequence
from enum import StrEnum
from typing import Any

import msgspec
import numpy as np

from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker.disclosure import compute_pair_auc
from splitrank.simulation.checker.disturbances import WindowSeries
from splitrank.simulation.checker.findings import MAX_EXAMPLE_COUNT, Check, Findings
from splitrank.simulation.checker.folds import check_folds
from splitrank.simulation.checker.lineage import Lineage, check_manifests, list_lost_ranges
from splitrank.simulation.checker.noise import check_noise, compute_epsilon_lower_bound
from splitrank.simulation.checker.records import Disturbance, Release
from splitrank.simulation.checker.reference_learning import compute_lag_weight
from splitrank.simulation.checker.summary import PartSummary, merge_summaries


class CheckStatus(StrEnum):
    PASSED = "passed"
    FAILED = "failed"
    NOT_EXERCISED = "not_exercised"


class CheckResult(msgspec.Struct, frozen=True):
    title: str
    status: CheckStatus
    checked_count: int
    violation_count: int
    examples: list[str]


class Verdict(msgspec.Struct, frozen=True):
    checks: dict[str, CheckResult]
    metrics: dict[str, float]  # A metric without samples is absent.
    not_exercised: list[str]  # Names of checks and of metrics.
    details: dict[str, Any]


def evaluate_run(
    summaries: Iterable[PartSummary],
    manifests: Iterable[Manifest],
    disturbances: Sequence[Disturbance] = (),
    releases: Sequence[Release] = (),
) -> Verdict:
    """Return the verdict. `summaries` must cover every client that uploaded to the cluster."""
    summary = merge_summaries(summaries)
    lineage = Lineage(manifests, {})
    findings = summary.findings
    check_manifests(lineage.manifests, findings)
    _check_observations(summary, lineage.manifests, releases)
    version_counts = check_folds(summary, lineage.manifests)
    for (mechanism, epsilon), statistics in summary.noise.items():
        check_noise(mechanism, epsilon, statistics, findings)

    checks = {check.name: _create_result(check, findings) for check in Check}
    series = WindowSeries(summary, disturbances)
    metrics = {
        "safety_violation_count": sum(findings.violation_counts.values()),
        **_compute_slate_metrics(summary, series),
        **_compute_upload_metrics(summary),
        **_compute_privacy_metrics(summary),
        "adoption_p99_s": summary.adoption_latencies.get_quantile(0.99),
        "rollback_p99_s": _compute_rollback_p99(summary, lineage, releases),
        **_compute_recovery_metrics(series),
    }
    return Verdict(
        checks=checks,
        metrics={name: value for name, value in metrics.items() if value is not None},
        not_exercised=[name for name, result in checks.items() if result.status == CheckStatus.NOT_EXERCISED]
        + [name for name, value in metrics.items() if value is None],
        details={
            **msgspec.structs.asdict(summary.counts),
            **version_counts,
            "version_count": len(lineage.manifests),
            "indeterminate_upload_count": sum(summary.indeterminate_counts.values()),
            "coefficients": [
                {"lag": lag, "min_weight": compute_lag_weight(max(lag, 0)), "upload_count": count}
                for lag, count in sorted(summary.lag_counts.items())
            ],
            "sync_failure_counts": summary.sync_failure_counts,
            "download_kib_by_part": _split_download_rate(summary),
            "windows": series.list_rows(),
        },
    )


def _create_result(check: Check, findings: Findings) -> CheckResult:
    checked_count = findings.checked_counts.get(check.name, 0)
    violation_count = findings.violation_counts.get(check.name, 0)
    status = CheckStatus.PASSED if checked_count else CheckStatus.NOT_EXERCISED
    return CheckResult(
        title=check.value,
        status=CheckStatus.FAILED if violation_count else status,
        checked_count=checked_count,
        violation_count=violation_count,
        examples=findings.examples.get(check.name, [])[:MAX_EXAMPLE_COUNT],
    )


def _check_observations(
    summary: PartSummary, manifests: Mapping[int, Manifest], releases: Sequence[Release]
) -> None:
    findings = summary.findings
    versions = summary.announced_versions | {version for version, _, _ in summary.observed_models}
    gaps = list_lost_ranges(manifests)
    for version in sorted(versions.union(release.version for release in releases) - {0}):
        is_retrievable = version in manifests or any(version in gap for gap in gaps)
        findings.expect(Check.V3, is_retrievable, "version %d was announced, and is not retrievable", version)
    for version, weights_digest, feature_space in summary.observed_models:
        if manifest := manifests.get(version):
            findings.expect(
                Check.V2,
                (weights_digest, feature_space)
                == (manifest.model.weights_digest, manifest.model.feature_space),
                "a device had version %d with the digest %s and the tag %s, unlike its manifest",
                *(version, weights_digest, feature_space),
            )


def _multiply(value: float | None, factor: float) -> float | None:
    return None if value is None else value * factor


def _divide(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _compute_download_rate(summary: PartSummary, byte_count: int) -> float | None:
    return _divide(byte_count / 1024, summary.counts.scroll_seconds * summary.settings.time_scale / 60)


def _split_download_rate(summary: PartSummary) -> dict[str, float | None]:
    parts = summary.received_bytes_by_part
    parts = {**parts, "http_and_uploads": summary.counts.received_bytes - sum(parts.values())}
    return {part: _compute_download_rate(summary, byte_count) for part, byte_count in parts.items()}


def _compute_slate_metrics(summary: PartSummary, series: WindowSeries) -> dict[str, float | None]:
    counts, candidate_counts = summary.counts, summary.candidate_counts
    time_scale = summary.settings.time_scale
    candidate_count_p1 = None
    if candidate_counts:
        values, weights = zip(*candidate_counts.items(), strict=True)
        candidate_count_p1 = float(np.quantile(values, 0.01, weights=weights, method="inverted_cdf"))
    return {
        "slate_p50_ms": _multiply(summary.slate_latencies.get_quantile(0.5), 1000),
        "slate_p99_ms": _multiply(summary.slate_latencies.get_quantile(0.99), 1000),
        "slate_p999_ms": _multiply(summary.slate_latencies.get_quantile(0.999), 1000),
        "slate_window_p99_ms": _multiply(series.compute_worst_p99(), 1000),
        "candidate_count_p1": candidate_count_p1,
        "download_kib_per_scroll_minute": _compute_download_rate(summary, counts.received_bytes),
        "change_p99_sim_s": _multiply(summary.change_latencies.get_quantile(0.99), time_scale),
        "library_fill_p99_sim_s": _multiply(summary.fill_durations.get_quantile(0.99), time_scale),
        "retry_amplification": _divide(counts.attempt_count, counts.logical_request_count),
    }


def _compute_upload_metrics(summary: PartSummary) -> dict[str, float | None]:
    counts = summary.counts
    resolution_p99 = summary.resolution_latencies.get_quantile(0.99)
    return {
        "unresolved_upload_count": counts.unresolved_upload_count
        if counts.acknowledged_upload_count
        else None,
        "upload_ack_p99_s": summary.acknowledgment_latencies.get_quantile(0.99),
        "upload_resolution_p99_sim_s": _multiply(resolution_p99, summary.settings.time_scale),
        "upload_included_fraction": _divide(counts.included_upload_count, counts.eligible_upload_count),
        "late_included_fraction": _divide(
            counts.included_late_upload_count, counts.eligible_late_upload_count
        ),
        "uploads_per_session": _divide(counts.trained_upload_count, counts.session_count),
    }


def _compute_privacy_metrics(summary: PartSummary) -> dict[str, float | None]:
    """The epsilons are the declared ones, raised by as much as the measured noise proves them too low."""
    factors = [
        max(compute_epsilon_lower_bound(mechanism, epsilon, statistics) / epsilon, 1.0)
        for (mechanism, epsilon), statistics in summary.noise.items()
        if statistics.upload_count
    ]
    return {
        "undeclared_channel_auc": compute_pair_auc(summary.pair_features),
        "upload_epsilon": max(summary.upload_epsilons) * max(factors) if factors else None,
        "device_daily_epsilon": max(summary.daily_epsilons) * max(factors) if factors else None,
    }


def _compute_rollback_p99(
    summary: PartSummary, lineage: Lineage, releases: Sequence[Release]
) -> float | None:
    request_times = {release.version: release.request_time for release in releases}
    quantiles = []
    for version, latencies in summary.rollback_latencies.items():
        if (quantile := latencies.get_quantile(0.99)) is not None and version in lineage.publication_times:
            publication_time = lineage.publication_times[version]
            quantiles.append(
                quantile + max(publication_time - request_times.get(version, publication_time), 0.0)
            )
    return max(quantiles, default=None)


def _compute_recovery_metrics(series: WindowSeries) -> dict[str, float | None]:
    slate_recovery, upload_recovery = series.compute_slate_recovery(), series.compute_upload_recovery()
    return {
        "overload_goodput_ratio": series.compute_goodput_ratio(),
        "slate_recovery_s": slate_recovery,
        "upload_recovery_s": upload_recovery,
        "recovery_s": None if slate_recovery is None else max(slate_recovery, upload_recovery or 0.0),
    }
