"""Thousands of versions in a row: does accumulated privacy noise make the model drift?

python -m benchmarks.learning.long_run --seeds 1 2 3
"""

import argparse

import numpy as np

from benchmarks.feed.shop import Shop
from benchmarks.learning.population import (
    compute_worst_regression,
    create_federation,
    print_result,
    record_cohort,
    run_seeds,
    train_versions,
)
from splitrank.model.weights import create_initial_weights

PERIOD_COUNT = 6


def run_shop(shop: Shop, arguments: argparse.Namespace) -> None:
    cohort = record_cohort(shop, 0, arguments.users)
    federation = create_federation(shop.seed)
    for _ in range(PERIOD_COUNT):
        first_version = federation.version
        train_versions(federation, arguments.versions // PERIOD_COUNT, cohort.upload_session)
        versions = range(first_version, federation.version + 1)
        lifts = cohort.measure_lifts(federation.weights_by_version[version] for version in versions)
        print_result(
            seed=shop.seed,
            version=federation.version,
            mean_lift=np.mean(lifts),
            min_lift=min(lifts),
            worst_regression=compute_worst_regression(lifts),
            distance_from_initial=np.linalg.norm(federation.weights - create_initial_weights()),
        )


if __name__ == "__main__":
    run_seeds(__doc__, run_shop, version_count=3000)
