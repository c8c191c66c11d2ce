import numpy as np
import pytest
from msgspec.structs import replace

from splitrank.config.aggregation import AggregationConfig
from splitrank.model.quality_signal import QUALITY_WINDOW, REPORT_DTYPE, accumulate_evidence, assess_quality
from splitrank.model.update_rule import FoldResult
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.versions import BaseTally, VersionKind
from splitrank.versions.gated_manifests import apply_fold
from splitrank.versions.lineage import create_manifest
from splitrank.versions.quality_trend import compute_quality_trend


class Lineage:
    def __init__(self, seed=0):
        self.manifests = []
        self._generator = np.random.default_rng(seed)
        self.publish(VersionKind.INITIAL)
        self.publish(VersionKind.OVERRIDE, report_count=0)

    def publish(self, kind=VersionKind.FOLD, win_rate=0.5, report_count=100):
        """The new version tallies reports on its parent."""
        parent = self.manifests[-1] if self.manifests else None
        manifest = create_manifest(AggregationConfig(), parent, kind, b"", create_initial_weights())
        if kind is VersionKind.FOLD:
            training = FoldResult(create_initial_weights(), b"")
            manifest = apply_fold(manifest, parent, training, None, ends_round=False)
        win_count = int(self._generator.binomial(report_count, win_rate))
        tallies = (BaseTally(parent.model.version, 0, report_count, win_count),) if parent else ()
        self.manifests = [*self.manifests, replace(manifest, tallies=tallies)][-QUALITY_WINDOW:]
        return assess_quality(self.manifests)


@pytest.mark.parametrize("report_count", [100, 300_000])
@pytest.mark.slow
def test_equal_quality_raises_no_alert_at_any_volume(report_count):
    lineage = Lineage()
    assert not any(lineage.publish(report_count=report_count).alert for _ in range(1000))


@pytest.mark.parametrize(
    ("device_count", "win_rate", "has_alert"), [(76, 0, True), (75, 0, False), (100, 0.5, False)]
)
def test_sparse_reports_of_enough_devices_raise_an_alert(device_count, win_rate, has_alert):
    lineage, stored = Lineage(), None
    for index in range(400):
        signal = lineage.publish(win_rate=win_rate, report_count=int(index % 4 == 0))
        (tally,) = lineage.manifests[-1].tallies
        report = index // 4 % device_count, tally.base_version, tally.comparison_win_count
        reports = np.array([report] * tally.comparison_count, REPORT_DTYPE)
        stored = accumulate_evidence(lineage.manifests, reports.tobytes(), stored, signal)
    assert bool(assess_quality(lineage.manifests, b"", stored).alert) == has_alert


def test_alert_names_a_version_from_before_the_defect_and_a_rollback_clears_it():
    lineage = Lineage()
    for _ in range(20):
        lineage.publish(win_rate=0.62)
    lineage.publish(VersionKind.OVERRIDE, report_count=0)
    defective_version = lineage.manifests[-1].model.version
    alert = [lineage.publish(win_rate=0.2) for _ in range(10)][-1].alert
    assert 1 == alert.rollback_version < alert.first_degraded_version == defective_version
    assert lineage.publish(VersionKind.ROLLBACK).alert is None
    assert lineage.publish().reference_version == 0


def test_a_slow_decline_accumulates_against_one_reference():
    lineage = Lineage()
    signals = [lineage.publish(win_rate=0.5 - 0.004 * index) for index in range(80)]
    assert signals[-1].alert.rollback_version == 1


def test_a_new_feature_space_has_no_reference_from_the_old_one():
    lineage = Lineage()
    assert lineage.publish().reference_version == 1
    assert lineage.publish(VersionKind.FEATURE_SPACE).reference_version == 0
    assert lineage.publish(win_rate=0).reference_version == 0
    assert assess_quality(lineage.manifests).report_count == 0


@pytest.mark.parametrize(("win_rate", "direction"), [(0.6, "improving"), (0.5, "flat"), (0.4, "worse")])
def test_trend_follows_the_win_rate_until_a_rollback(win_rate, direction):
    lineage, directions = Lineage(), []
    for _ in range(60):
        lineage.publish(win_rate=win_rate)
        directions.append(compute_quality_trend(lineage.manifests).direction)
    assert directions[10:].count(direction) >= 47 and "unknown" not in directions[10:]
    lineage.publish(VersionKind.ROLLBACK, report_count=0)
    trend = compute_quality_trend(lineage.manifests)
    assert (trend.direction, trend.recent) == ("unknown", None)
    assert sum(each.lower_bound < win_rate < each.upper_bound for each in trend.history) >= 18
