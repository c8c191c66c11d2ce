"""The private quality signal: an alert rule and the choice of the reference version.

Both are pure functions of the latest manifests, so every process reaches the same verdict without state.
Their `packed_reports` name the devices behind some of the tallied reports, as rows of REPORT_DTYPE from
oldest to newest. Only a device's last report counts, so an alert needs reports from at least 76 devices.
"""

import math
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from splitrank.protocol.versions import Manifest, VersionKind

QUALITY_WINDOW = 256  # The number of latest manifests to pass to the functions of this module.
COMPARISON_FRACTION = 0.1  # For a version that has a reference; otherwise 0.
REPORT_DTYPE = np.dtype([("device_key", "<u4"), ("base_version", "<u4"), ("is_win", "?")])

# Page's CUSUM test between these win rates. At the first, false alerts are over e**12 reports apart.
_HEALTHY_WIN_RATE = 0.42
_DEGRADED_WIN_RATE = 0.32
_ALERT_THRESHOLD = 12.0
_WIN_EVIDENCE = math.log(_DEGRADED_WIN_RATE / _HEALTHY_WIN_RATE)
_LOSS_EVIDENCE = math.log((1 - _DEGRADED_WIN_RATE) / (1 - _HEALTHY_WIN_RATE))
_PROMOTION_Z_SCORE = 3.5
_MIN_PROMOTION_REPORT_COUNT = math.ceil(_ALERT_THRESHOLD / _LOSS_EVIDENCE)  # As many as an alert needs.


class QualityAlert(msgspec.Struct, frozen=True):
    first_degraded_version: int
    rollback_version: int


class QualitySignal(msgspec.Struct, frozen=True, kw_only=True):
    """The comparison reports against the latest version's reference."""

    reference_version: int  # 0 if there is none.
    report_count: int
    win_count: int
    evidence: float  # Of degradation, as a fraction of the alert threshold.
    alert: QualityAlert | None


def count_reports(
    manifests: Sequence[Manifest], packed_reports: bytes, reference_version: int
) -> list[tuple[int, int, int]]:
    """Return (version, report count, win count) of the versions that have `reference_version`."""
    report_counts: Counter[int] = Counter()
    win_counts: Counter[int] = Counter()
    for manifest in manifests:
        for tally in manifest.tallies:
            report_counts[tally.base_version] += tally.comparison_count
            win_counts[tally.base_version] += tally.comparison_win_count
    reports = np.frombuffer(packed_reports, REPORT_DTYPE)[::-1]
    superseded = np.delete(reports, np.unique(reports["device_key"], return_index=True)[1])
    report_counts.subtract(Counter(superseded["base_version"].tolist()))
    win_counts.subtract(Counter(superseded["base_version"][superseded["is_win"]].tolist()))
    return [
        (model.version, report_counts[model.version], win_counts[model.version])
        for model in (manifest.model for manifest in manifests)
        if model.reference_version == reference_version != 0 and report_counts[model.version]
    ]


def assess_quality(manifests: Sequence[Manifest], packed_reports: bytes = b"") -> QualitySignal:
    """Return the signal of the last of `manifests`, which are in increasing order and not empty."""
    reference_version = manifests[-1].model.reference_version
    reports = count_reports(manifests, packed_reports, reference_version)
    evidence, first_degraded_version = 0.0, 0
    for version, report_count, win_count in reports:
        if evidence == 0:
            first_degraded_version = version
        evidence = max(
            0.0, evidence + win_count * _WIN_EVIDENCE + (report_count - win_count) * _LOSS_EVIDENCE
        )
    return QualitySignal(
        reference_version=reference_version,
        report_count=sum(report_count for _, report_count, _ in reports),
        win_count=sum(win_count for _, _, win_count in reports),
        evidence=evidence / _ALERT_THRESHOLD,
        alert=QualityAlert(first_degraded_version, reference_version)
        if evidence >= _ALERT_THRESHOLD
        else None,
    )


def select_reference_version(
    kind: VersionKind, manifests: Sequence[Manifest], packed_reports: bytes = b""
) -> int:
    """Return the reference for a new version of `kind` whose parent is the last of `manifests`; 0 for none.

    The reference advances only to a version that, with its successors, beat it significantly. So a slow
    decline accumulates against one reference and cannot hide in small steps.
    """
    if kind not in (VersionKind.FOLD, VersionKind.OVERRIDE) or not manifests:
        return 0
    parent = manifests[-1].model
    if parent.reference_version == 0:
        return parent.version
    total_report_count = total_win_count = 0
    for version, report_count, win_count in reversed(
        count_reports(manifests, packed_reports, parent.reference_version)
    ):
        total_report_count += report_count
        total_win_count += win_count
        z_score = (2 * total_win_count - total_report_count) / math.sqrt(total_report_count)
        if z_score >= _PROMOTION_Z_SCORE and total_report_count >= _MIN_PROMOTION_REPORT_COUNT:
            is_healthy = assess_quality(manifests, packed_reports).evidence == 0
            return version if is_healthy else parent.reference_version
    return parent.reference_version
