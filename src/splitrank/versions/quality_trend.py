"""The history of the private quality signal, across changes of the reference version."""

import math
from collections.abc import Sequence
from itertools import takewhile
from typing import Literal

import msgspec
import numpy as np

from splitrank.model.quality_signal import REPORT_DTYPE, StoredAlert, assess_quality, count_reports
from splitrank.protocol.versions import Manifest

_Z_SCORE = 3.291  # 99.9%, because the result is looked at after every version.
_MIN_REPORT_COUNT = 100
_RECENT_REPORT_COUNT = 1000  # Gives an interval of 5 percentage points to each side.
_MAX_HISTORY_LENGTH = 24


class WinRate(msgspec.Struct, frozen=True):
    """How often consecutive versions beat their references, with a 99.9% Wilson interval."""

    first_version: int
    last_version: int
    report_count: int
    rate: float
    lower_bound: float
    upper_bound: float


class QualityTrend(msgspec.Struct, frozen=True):
    direction: Literal["improving", "flat", "worse", "unknown"]
    recent: WinRate | None  # Since the last version without a reference, such as a rollback.
    history: list[WinRate]  # Oldest first.


def _pool_versions(counts: Sequence[tuple[int, int, int]], min_report_count: float) -> list[WinRate]:
    """Return pools from newest to oldest, of which only the oldest can have fewer reports."""
    pools, last_version, report_count, win_count = [], 0, 0, 0
    for version, version_report_count, version_win_count in reversed(counts):
        last_version = last_version or version
        report_count += version_report_count
        win_count += version_win_count
        if report_count >= min_report_count or version == counts[0][0]:
            rate, z_squared = win_count / report_count, _Z_SCORE**2
            radius = _Z_SCORE * math.sqrt(win_count * (1 - rate) + z_squared / 4)
            bounds = [
                (win_count + z_squared / 2 + each) / (report_count + z_squared) for each in (-radius, radius)
            ]
            pools.append(WinRate(version, last_version, report_count, rate, *bounds))
            last_version = report_count = win_count = 0
    return pools


def compute_quality_trend(
    manifests: Sequence[Manifest], packed_reports: bytes = b"", stored_alert: StoredAlert | None = None
) -> QualityTrend:
    """Takes the arguments of `assess_quality`. A device counts once for each reference version."""
    references = {manifest.model.version: manifest.model.reference_version for manifest in manifests}
    reports = np.frombuffer(packed_reports, REPORT_DTYPE)
    counts = []
    for reference_version in set(references.values()):
        versions = [version for version, reference in references.items() if reference == reference_version]
        selected_reports = reports[np.isin(reports["base_version"], versions)]
        counts += count_reports(manifests, selected_reports.tobytes(), reference_version)
    counts.sort()
    pool_size = max(_MIN_REPORT_COUNT, sum(count[1] for count in counts) / _MAX_HISTORY_LENGTH)
    history = _pool_versions(counts, pool_size)[::-1]
    current_versions = set(takewhile(references.get, reversed(references)))
    pools = _pool_versions([count for count in counts if count[0] in current_versions], _RECENT_REPORT_COUNT)
    recent = pools[0] if pools else None
    if assess_quality(manifests, packed_reports, stored_alert).alert:
        return QualityTrend("worse", recent, history)
    if recent is None or recent.report_count < _MIN_REPORT_COUNT:
        return QualityTrend("unknown", recent, history)
    if recent.upper_bound < 0.5:
        return QualityTrend("worse", recent, history)
    return QualityTrend("improving" if recent.lower_bound > 0.5 else "flat", recent, history)
