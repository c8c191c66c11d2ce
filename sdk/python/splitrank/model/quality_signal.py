"""The private quality signal: the cohort that compares weights, and the alert on an operator's weights.

The alert is a pure function of the latest manifests and a StoredAlert, so every process agrees on it.
Their `packed_reports` name the devices behind some of the tallied reports, as rows of REPORT_DTYPE from
oldest to newest. Only a device's last report counts, so an alert needs reports from at least 76 devices.
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise

import msgspec
import numpy as np

from splitrank.model.shapes import decode_manifest_weights, get_layout
from splitrank.model.weights import carry_over_weights
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.versions import Manifest, VersionKind

QUALITY_WINDOW = 256  # The number of latest manifests to pass to the functions of this module.
COMPARISON_FRACTION = 0.1  # For a version that has reference weights.
REPORT_DTYPE = np.dtype([("device_key", "<u4"), ("base_version", "<u4"), ("is_win", "?")])
MAX_LISTED_DELTA_COUNT = 50_000  # The devices behind the reports of a larger version are not listed.
MAX_LISTED_REPORT_COUNT = 512

# Page's CUSUM test between these win rates. At the first, false alerts are over e**12 reports apart.
_HEALTHY_WIN_RATE = 0.42
_DEGRADED_WIN_RATE = 0.32
_ALERT_THRESHOLD = 12.0
_DEVICE_BUCKET_COUNT = 1024
_WIN_EVIDENCE = math.log(_DEGRADED_WIN_RATE / _HEALTHY_WIN_RATE)
_LOSS_EVIDENCE = math.log((1 - _DEGRADED_WIN_RATE) / (1 - _HEALTHY_WIN_RATE))


class QualityAlert(msgspec.Struct, frozen=True):
    first_degraded_version: int
    rollback_version: int


class StoredAlert(msgspec.Struct, frozen=True):
    """The evidence at the latest fold that added to it, so that it outlasts the window."""

    parent_version: int  # Of that fold.
    evidence: float  # As in QualitySignal.
    alert: QualityAlert  # It applies once `evidence` is at least 1.
    device_buckets: bytes = b""  # A bitmap of the devices that have added to `evidence`.


class QualitySignal(msgspec.Struct, frozen=True, kw_only=True):
    """The comparison reports against the latest version's reference."""

    reference_version: int  # 0 if there is none.
    report_count: int
    win_count: int
    evidence: float  # Of degradation, as a fraction of the alert threshold.
    alert: QualityAlert | None


def is_in_cohort(device_id: bytes, version: int, cohort_seed: bytes, fraction: float) -> bool:
    """Return whether the server asks a device for comparisons on `version`."""
    if not cohort_seed:  # A version of release 0.2.0.
        return fraction > 0 and (int.from_bytes(device_id[12:], "little") + version) % 10 == 0
    return int.from_bytes(compute_digest(cohort_seed + device_id)[:4], "little") < fraction * 2**32


def count_reports(
    manifests: Sequence[Manifest], packed_reports: bytes, reference_version: int
) -> list[tuple[int, int, int]]:
    """Return (version, report count, win count) of the versions that have `reference_version`."""
    report_counts: Counter[int] = Counter()
    win_counts: Counter[int] = Counter()
    versions = {each.model.version for each in manifests if each.model.reference_version == reference_version}
    for manifest in manifests:
        tallies = [
            tally
            for tally in manifest.tallies
            if tally.base_version >= manifest.min_base_version and tally.base_version in versions
        ]
        # Unlisted reports are pooled, or a few devices could repeat theirs on a version that has no others.
        is_pooled = tallies and sum(tally.delta_count for tally in manifest.tallies) > MAX_LISTED_DELTA_COUNT
        largest = max(tallies, key=lambda tally: tally.comparison_count) if is_pooled else None
        for tally in tallies:
            report_counts[(largest or tally).base_version] += tally.comparison_count
            win_counts[(largest or tally).base_version] += tally.comparison_win_count
    reports = np.frombuffer(packed_reports, REPORT_DTYPE)[::-1]
    superseded = np.delete(reports, np.unique(reports["device_key"], return_index=True)[1])
    report_counts.subtract(Counter(superseded["base_version"].tolist()))
    win_counts.subtract(Counter(superseded["base_version"][superseded["is_win"]].tolist()))
    return [
        (model.version, report_counts[model.version], win_counts[model.version])
        for model in (manifest.model for manifest in manifests)
        if model.reference_version == reference_version != 0 and report_counts[model.version] > 0
    ]


def replaces_weights(manifest: Manifest, parent: Manifest) -> bool:
    """Return whether the evidence against the weights of `parent` ends with `manifest`."""
    model = manifest.model
    if manifest.kind not in (VersionKind.OVERRIDE, VersionKind.ROLLBACK):
        return False
    if manifest.shape != parent.shape or model.reference_weights in (b"", model.weights):
        return True
    if model.feature_space == parent.model.feature_space:
        return model.weights != parent.model.weights
    specs = get_layout(manifest.shape).specs
    first, second = (carry_over_weights(decode_manifest_weights(each), specs) for each in (manifest, parent))
    return not np.array_equal(first, second)


def _find_first_version(manifests: Sequence[Manifest]) -> int:
    """Return the latest version that replaced the weights, or 0."""
    pairs = pairwise([manifests[0], *manifests])
    return max((each.model.version for parent, each in pairs if replaces_weights(each, parent)), default=0)


def _add_evidence(evidence: float, report_count: int, win_count: int) -> float:
    return max(0.0, evidence + win_count * _WIN_EVIDENCE + (report_count - win_count) * _LOSS_EVIDENCE)


def _continue_alert(stored: StoredAlert, manifests: Sequence[Manifest]) -> float:
    """Return the evidence of `stored`, or 0 if it is about other weights. An alert adds the later reports."""
    latest = manifests[-1].model
    later = [
        each for each in manifests if stored.evidence >= 1 and each.parent_version > stored.parent_version
    ]
    if (
        not latest.reference_weights
        or latest.reference_version != stored.alert.rollback_version
        or latest.version <= stored.parent_version
        or _find_first_version(manifests) > stored.parent_version
    ):
        return 0.0
    floor = stored.alert.first_degraded_version
    tallies = [
        tally
        for manifest in later
        for tally in manifest.tallies
        if tally.base_version >= max(manifest.min_base_version, floor)
    ]
    return _add_evidence(
        stored.evidence * _ALERT_THRESHOLD,
        sum(tally.comparison_count for tally in tallies),
        sum(tally.comparison_win_count for tally in tallies),
    )


def assess_quality(
    manifests: Sequence[Manifest], packed_reports: bytes = b"", stored_alert: StoredAlert | None = None
) -> QualitySignal:
    """Return the signal of the last of `manifests`, which are in increasing order and not empty."""
    reference_version = manifests[-1].model.reference_version
    # An override inherits its parent's reference, but not the evidence against the weights that it replaces.
    first_version, listed = _find_first_version(manifests), np.frombuffer(packed_reports, REPORT_DTYPE)
    reports = count_reports(
        [each for each in manifests if each.model.version >= first_version],
        listed[listed["base_version"] >= first_version].tobytes(),
        reference_version,
    )
    evidence, first_degraded_version = 0.0, 0
    for version, report_count, win_count in reports if manifests[-1].model.reference_weights else ():
        if evidence == 0:
            first_degraded_version = version
        evidence = _add_evidence(evidence, report_count, win_count)
    if stored_alert and evidence < _ALERT_THRESHOLD <= (
        continued := _continue_alert(stored_alert, manifests)
    ):
        evidence, first_degraded_version = continued, stored_alert.alert.first_degraded_version
    return QualitySignal(
        reference_version=reference_version,
        report_count=sum(report_count for _, report_count, _ in reports),
        win_count=sum(win_count for _, _, win_count in reports),
        evidence=evidence / _ALERT_THRESHOLD,
        alert=QualityAlert(first_degraded_version, reference_version)
        if evidence >= _ALERT_THRESHOLD
        else None,
    )


def accumulate_evidence(
    manifests: Sequence[Manifest], new_reports: bytes, stored: StoredAlert | None, signal: QualitySignal
) -> StoredAlert | None:
    """Return the successor of `stored` for the last of `manifests`, which has `new_reports` and `signal`.

    Without an alert, each device adds one report, so a fleet may take longer than the window to raise one.
    """
    fold = manifests[-1]
    evidence = _continue_alert(stored, manifests) if stored else 0.0
    stored = stored if evidence else None
    # Any report can end an alert, so afterwards every device may add one again.
    bitmap = int.from_bytes(stored.device_buckets, "little") if stored and stored.evidence < 1 else 0
    reports, wins = np.frombuffer(new_reports, REPORT_DTYPE), []
    is_complete = (  # Apart from erased reports.
        sum(tally.comparison_count for tally in fold.tallies) <= MAX_LISTED_REPORT_COUNT
        and sum(tally.delta_count for tally in fold.tallies) <= MAX_LISTED_DELTA_COUNT
    )
    # A replacement before the window started the round, which lasts as long as the monitoring.
    first_version = _find_first_version(manifests) or min(
        fold.training.validation.round_version, manifests[0].model.version
    )
    reports = reports[reports["base_version"] >= first_version]
    for device_key, _, is_win in reports.tolist():
        if not bitmap & (bit := 1 << device_key % _DEVICE_BUCKET_COUNT):
            bitmap |= bit
            wins.append(is_win)
    device_buckets = bitmap.to_bytes(_DEVICE_BUCKET_COUNT // 8, "little")
    if signal.alert:
        return StoredAlert(fold.parent_version, signal.evidence, signal.alert)
    if not stored or stored.evidence < 1:
        if is_complete and not wins:
            return stored
        evidence = _add_evidence(evidence, len(wins), sum(wins))
    if not evidence or not is_complete:  # With too many reports to list, the window has enough.
        return None
    alert = (
        stored.alert if stored else QualityAlert(int(reports["base_version"].min()), signal.reference_version)
    )
    return StoredAlert(fold.parent_version, evidence / _ALERT_THRESHOLD, alert, device_buckets)
