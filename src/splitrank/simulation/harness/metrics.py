"""The tile, quality and resource metrics, from the merged statistics of a run."""

import itertools
from collections.abc import Mapping, Sequence

from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.simulation.checker.histogram import Histogram
from splitrank.simulation.fleet.statistics import FleetStatistics

Metrics = dict[str, float | None]  # None if there was no sample.


def compute_tile_metrics(statistics: FleetStatistics, removed_item_count: int, time_scale: float) -> Metrics:
    get_ratio, get_quantile = statistics.get_ratio, statistics.get_quantile
    removal_delays = Histogram()
    if statistics.totals.get("online_displayed_tiles") and removed_item_count:
        removal_delays.add(0.0, removed_item_count - len(statistics.removal_delays))
        for delay_seconds in statistics.removal_delays.values():
            removal_delays.add(delay_seconds * time_scale)
    return {
        "generator_lag_p99_ms": get_quantile("generator_lag_seconds", 0.99, 1000),
        "first_slate_p99_ms": get_quantile("first_slate_seconds", 0.99, 1000),
        "rerank_p99_ms": get_quantile("rerank_seconds", 0.99, 1000),
        "rerank_max_ms": get_quantile("rerank_seconds", 1.0, 1000),
        "slate_age_p99_sim_s": get_quantile("slate_age_sim_seconds", 0.99),
        "valid_tile_fraction": get_ratio("valid_tiles", "current_app_demanded_tiles"),
        "fallback_tile_fraction": get_ratio("fallback_tiles", "current_app_tiles"),
        "old_app_fallback_tile_fraction": get_ratio("old_app_tiles", "displayed_tiles"),
        "empty_feed_fraction": get_ratio("empty_tiles", "online_demanded_tiles"),
        "exhausted_feed_fraction": get_ratio("exhausted_tiles", "online_demanded_tiles"),
        "repeated_tile_fraction": get_ratio("repeated_tiles", "online_displayed_tiles"),
        "offline_rerank_fraction": get_ratio("offline_reranked_tiles", "offline_tiles"),
        "reaction_fraction": get_ratio("reactions", "strong_signals"),
        "intent_coverage": get_ratio("covered_intents", "intent_changes"),
        "feed_lift": get_ratio("displayed_quality", "popularity_quality"),
        "rerank_lift": get_ratio("compared_quality", "server_order_quality"),
        "new_item_exposure_ratio": get_ratio("new_items", "expected_new_items"),
        "removal_p99_sim_s": removal_delays.get_quantile(0.99),
        "removal_max_sim_s": removal_delays.get_quantile(1.0),
    }


def compute_lifts(qualities: Mapping[int, float]) -> dict[int, float]:
    """Return each version's quality divided by that of the first, in version order."""
    initial_quality = qualities[min(qualities)] if qualities else 0.0
    return {version: qualities[version] / initial_quality for version in sorted(qualities) if initial_quality}


def _compute_final_lift(qualities: Mapping[int, float]) -> float | None:
    lifts = compute_lifts(qualities)
    return lifts[max(lifts)] if lifts else None


def compute_model_metrics(statistics: FleetStatistics, manifests: Sequence[Manifest]) -> Metrics:
    injected_versions = {each.model.version for each in manifests if each.kind == VersionKind.OVERRIDE}
    regressions = [
        max(1 - lift / parent_lift, 0.0)
        for (_, parent_lift), (version, lift) in itertools.pairwise(
            compute_lifts(statistics.version_qualities).items()
        )
        if version not in injected_versions
    ]
    return {
        "model_lift": _compute_final_lift(statistics.session_qualities),
        "late_cohort_lift": _compute_final_lift(statistics.late_cohort_qualities),
        "version_regression": max(regressions, default=None),
    }
