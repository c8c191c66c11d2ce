"""Drift over a long run of healthy versions, and the quality alert's delay on an operator's weights.

    python -m benchmarks.learning.quality_signal --seeds 1 2 3

A defective version serves its own sessions, so that its loss of lift and its reports both include the
feedback between ranking and behaviour. Lift is the tap rate minus that of server order.
"""

import argparse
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
    assess_quality,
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


def count_reports_until_alert(
    weights: Weights, reference: Weights, examples: Sequence[Examples], random: Random
) -> int | None:
    settings = AggregationConfig()
    initial = create_manifest(settings, None, VersionKind.INITIAL, b"", reference)
    manifests = [create_manifest(settings, initial, VersionKind.OVERRIDE, b"", weights)]
    for version_count in range(1, MAX_DEFECTIVE_VERSION_COUNT + 1):
        parent = manifests[-1].model
        differences = (
            compute_log_likelihood(weights, each) - compute_log_likelihood(reference, each)
            for each in random.choices(examples, k=REPORTS_PER_VERSION)
        )
        win_count = sum(randomize_comparison(each, parent.privacy, random)[0] for each in differences)
        tallies = (BaseTally(parent.version, 0, REPORTS_PER_VERSION, win_count),)
        manifests.append(
            replace(manifests[-1], model=replace(parent, version=parent.version + 1), tallies=tallies)
        )
        if assess_quality(manifests).alert:
            return version_count * REPORTS_PER_VERSION
    return None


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
        "none": weights,
        "noise 0.1": weights + 0.1 * noise,
        "noise 0.2": weights + 0.2 * noise,
        "interest weights x 0.5": np.where(is_interest, 0.5 * weights, weights),
        "skip weights 0": np.where(is_skip, 0, weights),
        "all weights x 0.3": 0.3 * weights,
    }


def run_shop(shop: Shop, arguments: argparse.Namespace) -> None:
    cohort = record_cohort(shop, arguments.users)
    federation = create_federation(shop.seed)
    for _ in range(arguments.versions):
        train_version(federation, cohort.examples)

    models = list(federation.weights_by_version.values())
    for version in (1, min(EARLY_VERSION, federation.version), federation.version):
        healthy_rate = cohort.measure_tap_rate(models[:version][-AVERAGED_VERSION_COUNT:])
        distance = np.linalg.norm(models[version - 1] - models[0])
        print_result(seed=shop.seed, version=version, tap_rate=healthy_rate, distance_from_initial=distance)

    server_rate = cohort.measure_tap_rate([100 * create_initial_weights() * (np.arange(WEIGHT_COUNT) < 2)])
    for name, weights in create_defects(federation.weights, shop.seed).items():
        recording = cohort.record_held_out(weights)
        print_result(
            seed=shop.seed,
            defect=name,
            lost_lift_fraction=(healthy_rate - np.mean(recording.tap_probabilities))
            / (healthy_rate - server_rate),
            reports_until_alert=count_reports_until_alert(
                weights, federation.weights, recording.examples, Random(shop.seed)
            ),
        )


if __name__ == "__main__":
    run_seeds(__doc__, run_shop, version_count=1000)
