"""Drift and false quality alerts over a long run of healthy versions, and the alert's delay on defects.

    python -m benchmarks.learning.quality_signal --seeds 1 2 3

A defective version serves its own sessions, so that its loss of lift and its reports both include the
feedback between ranking and behaviour. Lift is the tap rate minus that of server order.
"""

import argparse
import copy
from collections import deque
from collections.abc import Sequence
from random import Random

import numpy as np
from msgspec.structs import replace

from benchmarks.feed.shop import Shop
from benchmarks.learning.population import (
    BUFFER_SIZE,
    create_federation,
    print_result,
    record_cohort,
    run_seeds,
    train_version,
)
from splitrank.config.aggregation import AggregationConfig
from splitrank.model.examples import Examples
from splitrank.model.quality_signal import (
    COMPARISON_FRACTION,
    QUALITY_WINDOW,
    QualitySignal,
    assess_quality,
    select_reference_version,
)
from splitrank.model.training import compute_log_likelihood
from splitrank.model.weights import WEIGHT_COUNT, WEIGHT_SPECS, Weights, create_initial_weights
from splitrank.privacy.randomizer import randomize_comparison
from splitrank.protocol.versions import BaseTally, VersionKind
from splitrank.versions.lineage import create_manifest

REPORTS_PER_VERSION = round(BUFFER_SIZE * COMPARISON_FRACTION)
MAX_DEFECTIVE_VERSION_COUNT = 50
EARLY_VERSION = 60
AVERAGED_VERSION_COUNT = 20


class Monitor:
    """The manifests of a lineage, as a publisher would write them."""

    def __init__(self, random: Random) -> None:
        self._random = random
        initial = create_manifest(
            AggregationConfig(), None, VersionKind.INITIAL, b"", create_initial_weights()
        )
        self._manifests = deque([initial], QUALITY_WINDOW)
        self._weights_by_version = {1: create_initial_weights()}

    def publish_weights(self, weights: Weights, examples: Sequence[Examples]) -> QualitySignal:
        """Collect reports on the latest version from `examples`, then publish its successor."""
        manifests, random = self._manifests, self._random
        parent = manifests[-1].model
        tallies = []
        if parent.reference_version:
            current, reference = (
                self._weights_by_version[each] for each in (parent.version, parent.reference_version)
            )
            win_count = sum(
                randomize_comparison(
                    compute_log_likelihood(current, each) - compute_log_likelihood(reference, each),
                    parent.privacy,
                    random,
                )[0]
                for each in random.choices(examples, k=REPORTS_PER_VERSION)
            )
            tallies.append(BaseTally(parent.version, 0, REPORTS_PER_VERSION, win_count))
        manifest = create_manifest(AggregationConfig(), manifests[-1], VersionKind.FOLD, b"", weights)
        model = replace(
            manifest.model, reference_version=select_reference_version(VersionKind.FOLD, list(manifests))
        )
        manifests.append(replace(manifest, model=model, tallies=tuple(tallies)))
        self._weights_by_version[model.version] = weights
        return assess_quality(list(manifests))


def create_defects(weights: Weights, seed: int) -> dict[str, Weights]:
    noise = np.random.default_rng(seed).standard_normal(WEIGHT_COUNT, np.float32)
    is_interest = np.array(
        [
            spec.name.startswith(("latest", "recent", "lasting")) and "skipped" not in spec.name
            for spec in WEIGHT_SPECS
        ]
    )
    is_skip = np.array(["skipped" in spec.name for spec in WEIGHT_SPECS])
    return {
        "noise 0.1": weights + 0.1 * noise,
        "noise 0.2": weights + 0.2 * noise,
        "interest weights x 0.5": np.where(is_interest, 0.5 * weights, weights),
        "skip weights 0": np.where(is_skip, 0, weights),
        "all weights x 0.3": 0.3 * weights,
    }


def run_shop(shop: Shop, arguments: argparse.Namespace) -> None:
    cohort = record_cohort(shop, arguments.users)
    federation = create_federation(shop.seed)
    monitor, signals = Monitor(Random(shop.seed)), []
    for _ in range(arguments.versions):
        train_version(federation, cohort.examples)
        signals.append(monitor.publish_weights(federation.weights, cohort.examples))
    print_result(
        seed=shop.seed,
        healthy_version_count=len(signals),
        false_alert_count=sum(signal.alert is not None for signal in signals),
        max_evidence=max(signal.evidence for signal in signals),
        reference_count=len({signal.reference_version for signal in signals}),
    )

    models = list(federation.weights_by_version.values())
    for version in (1, min(EARLY_VERSION, federation.version), federation.version):
        healthy_rate = cohort.measure_tap_rate(models[:version][-AVERAGED_VERSION_COUNT:])
        distance = np.linalg.norm(models[version - 1] - models[0])
        print_result(seed=shop.seed, version=version, tap_rate=healthy_rate, distance_from_initial=distance)

    server_rate = cohort.measure_tap_rate([100 * create_initial_weights() * (np.arange(WEIGHT_COUNT) < 2)])
    for name, weights in create_defects(federation.weights, shop.seed).items():
        recording, defect_monitor = cohort.record_held_out(weights), copy.deepcopy(monitor)
        first_version = federation.version + 1
        signal = defect_monitor.publish_weights(weights, cohort.examples)
        report_count = 0
        while not signal.alert and report_count < MAX_DEFECTIVE_VERSION_COUNT * REPORTS_PER_VERSION:
            signal = defect_monitor.publish_weights(weights, recording.examples)
            report_count += REPORTS_PER_VERSION
        print_result(
            seed=shop.seed,
            defect=name,
            lost_lift_fraction=(healthy_rate - np.mean(recording.tap_probabilities))
            / (healthy_rate - server_rate),
            reports_until_alert=report_count if signal.alert else None,
            names_a_healthy_version=signal.alert and signal.alert.rollback_version < first_version,
        )


if __name__ == "__main__":
    run_seeds(__doc__, run_shop, version_count=1000)
