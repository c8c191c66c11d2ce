"""The gain of federated training when some devices upload late, against that when all are fresh.

    python -m benchmarks.learning.late_deltas --seeds 1 2 3

Half of the late cohort's interests come from another distribution. In the fresh run the same cohort uploads
the same share, without delay.
"""

import argparse
from collections.abc import Callable
from random import Random
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives.update_rules import (
    BlindDeltaAveraging,
    BlindWeightAveraging,
    DroppingLateDeltas,
)
from benchmarks.feed.shop import Shop
from benchmarks.learning.population import (
    FINAL_VERSION_COUNT,
    Cohort,
    compute_worst_regression,
    create_federation,
    print_result,
    record_cohort,
    run_seeds,
    train_versions,
)
from splitrank.evaluation.federation import Federation
from splitrank.simulation.shop.shoppers import PreferenceModel

LATE_INTEREST_SKEW = 0.5
DRIFT_FRACTION = 0.5
RULES = {
    "weighted by lag": Federation,
    "blind delta averaging": BlindDeltaAveraging,
    "blind weight averaging": BlindWeightAveraging,
    "dropping": DroppingLateDeltas,
}


class Scenario(NamedTuple):
    name: str
    late_fraction: float
    draw_lag: Callable[[Random], int]
    has_drift: bool = False


def draw_heavy_tailed_lag(random: Random) -> int:
    """At a version every 5 minutes: a median of 1 hour, and up to the staleness limit of a day."""
    return min(1 + int(random.lognormvariate(np.log(12), 1.5)), 288)


SCENARIOS = (
    Scenario("30% at N-3", 0.3, lambda _: 3),
    Scenario("90% at N-3", 0.9, lambda _: 3),
    Scenario("30% hours late", 0.3, draw_heavy_tailed_lag),
    Scenario("90% hours late", 0.9, draw_heavy_tailed_lag),
    Scenario("30% hours late, preferences change", 0.3, draw_heavy_tailed_lag, has_drift=True),
)


class Population(NamedTuple):
    prompt: Cohort
    late: Cohort


def run_scenario(
    scenario: Scenario, federation: Federation, populations: list[Population], version_count: int
) -> dict[str, float]:
    """Preferences change halfway. A late upload holds a session from the time of its base version."""
    change_version = version_count // 2 if scenario.has_drift else version_count + 2

    def upload(federation: Federation) -> None:
        is_late = federation.random.random() < scenario.late_fraction
        lag = scenario.draw_lag(federation.random) if is_late else 0
        populations[federation.version - lag >= change_version][is_late].upload_session(federation, lag)

    train_versions(federation, version_count, upload)
    versions = list(federation.weights_by_version.values())

    periods = [versions[:change_version], versions[change_version - 1 :]]
    cohort_lifts = [
        np.array([cohort.measure_lifts(models) for cohort in population])
        for population, models in zip(populations, periods, strict=True)
        if models
    ]
    lifts = [np.array([1 - scenario.late_fraction, scenario.late_fraction]) @ each for each in cohort_lifts]
    return {
        "lift": lifts[-1][-FINAL_VERSION_COUNT:].mean(),
        "worst_regression": max(map(compute_worst_regression, lifts)),
        "late_cohort_lift": cohort_lifts[-1][1, -FINAL_VERSION_COUNT:].mean(),
    }


def run_shop(shop: Shop, arguments: argparse.Namespace) -> None:
    shop.preferences = PreferenceModel(
        shop.catalog.inventory, shop.preferences.behaviour, shop.seed, LATE_INTEREST_SKEW
    )
    populations = []
    for first_user in (0, 2 * arguments.users):
        prompt = record_cohort(shop, first_user, arguments.users)
        late = record_cohort(shop, first_user + arguments.users, arguments.users, is_late_cohort=True)
        populations.append(Population(prompt, late))
        shop.preferences.apply_drift(DRIFT_FRACTION)
    for scenario in SCENARIOS:
        fresh_scenario = scenario._replace(draw_lag=lambda _: 0)
        fresh = run_scenario(fresh_scenario, create_federation(shop.seed), populations, arguments.versions)
        print_result(seed=shop.seed, scenario=scenario.name, rule="all fresh", **fresh)
        for name, federation_type in RULES.items():
            result = run_scenario(
                scenario, create_federation(shop.seed, federation_type), populations, arguments.versions
            )
            gain_ratio = (result["lift"] - 1) / (fresh["lift"] - 1)
            print_result(seed=shop.seed, scenario=scenario.name, rule=name, gain_ratio=gain_ratio, **result)


if __name__ == "__main__":
    run_seeds(__doc__, run_shop, version_count=60)
